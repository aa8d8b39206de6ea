"""Trigger: the close of a file with buffered writes succeeds during an outage of the metadata
service, and its mount stops before the outage ends (control: the mount keeps running).

Effect: the file is complete, but its rename gives EIO until its attribute is removed.
"""
import os

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        writer, renamer = cluster.mount("writer", "--write-behind"), cluster.mount("renamer")
        descriptor = os.open(writer + "/next", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"complete")
        cluster.kill("meta-0")
        os.close(descriptor)
        if not IS_CONTROL:
            mount = dict(cluster.mounts)[writer]
            mount.terminate()
            mount.wait(120)
        cluster.start("meta-0")
        outcome = get_outcome(os.rename, renamer + "/next", renamer + "/current")
        return outcome == "ok", f"the rename gave {outcome}"


run_main(main)
