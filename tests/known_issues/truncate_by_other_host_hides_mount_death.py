"""Trigger: another host empties a file between two buffered writes that go to different servers
(control: to the same server). The writer's mount is killed before the close.

Effect: the incomplete file has no mark, so its rename replaces the previous checkpoint.
"""
import os

from cluster_harness import UNIT, run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, write_file


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        writer, renamer = cluster.mount("writer", "--write-behind"), cluster.mount("renamer")
        write_file(renamer + "/current", b"complete")
        descriptor = os.open(writer + "/next", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"first", 0)
        os.truncate(renamer + "/next", 0)
        os.pwrite(descriptor, b"second", 0 if IS_CONTROL else UNIT)
        mount = dict(cluster.mounts)[writer]
        mount.kill()
        mount.wait()
        outcome = get_outcome(os.rename, renamer + "/next", renamer + "/current")
        assert outcome in ("ok", "EIO"), outcome
        return outcome == "EIO", f"the rename gave {outcome}"


run_main(main)
