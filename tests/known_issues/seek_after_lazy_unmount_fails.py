"""Trigger: on a mount without ptrace access, a file is open after `umount -l`. It is closed as the
last one, and opened again through a descriptor of its directory.

Effect: the first SEEK_END gives EIO.

Control: another file is opened instead.
"""
import os
import time

from cluster_harness import run_command, run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, write_file


def main():
    with MountCluster("--servers", 1) as cluster:
        path = cluster.mount("first", prefix=("setpriv", "--bounding-set", "-sys_ptrace"))
        second_path = cluster.mount("second")
        for name in ("file", "other"):
            write_file(f"{second_path}/{name}", b"text")
        root = os.open(path, os.O_RDONLY)
        descriptor = os.open("file", os.O_RDONLY, dir_fd=root)
        run_command("fusermount3", "-u", "-z", path)
        os.close(descriptor)
        time.sleep(3)
        descriptor = os.open("other" if IS_CONTROL else "file", os.O_RDONLY, dir_fd=root)
        outcome = get_outcome(os.lseek, descriptor, 0, os.SEEK_END)
        return outcome == "ok", f"SEEK_END: {outcome}"


run_main(main)
