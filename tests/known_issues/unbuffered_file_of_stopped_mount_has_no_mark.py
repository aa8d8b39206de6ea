"""Trigger: a mount without write-behind (control: with it) stops between two writes of a program
that ignores their errors, as gfortran does.

Effect: another host renames the incomplete file over the previous checkpoint.
"""
import os

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, write_file


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        writer = cluster.mount("writer", *(["--write-behind"] if IS_CONTROL else []))
        renamer = cluster.mount("renamer")
        write_file(renamer + "/current", b"complete")
        descriptor = os.open(writer + "/next", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first")
        mount = dict(cluster.mounts)[writer]
        mount.terminate()
        mount.wait(120)
        assert get_outcome(os.write, descriptor, b"second") != "ok"
        outcome = get_outcome(os.rename, renamer + "/next", renamer + "/current")
        assert outcome in ("ok", "EIO"), outcome
        return outcome == "EIO", f"the rename gave {outcome}"


run_main(main)
