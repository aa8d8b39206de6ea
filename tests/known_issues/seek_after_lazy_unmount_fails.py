"""Trigger: on a mount without ptrace access, a file is opened for writing after `umount -l`.

Effect: the first SEEK_END gives EIO.

Control: the mount has ptrace access.
"""
import os
import time

from cluster_harness import run_command, run_main
from meta_helpers import get_outcome
from mount_support import WITHOUT_PTRACE, MountCluster, write_file


def main():
    with MountCluster("--servers", 1) as cluster:
        path = cluster.mount("first", prefix=WITHOUT_PTRACE)
        write_file(cluster.mount("second") + "/file", b"text")
        root = os.open(path, os.O_RDONLY)
        run_command("fusermount3", "-u", "-z", path)
        time.sleep(3)
        descriptor = os.open("file", os.O_RDWR, dir_fd=root)
        outcome = get_outcome(os.lseek, descriptor, 0, os.SEEK_END)
        return outcome == "ok", f"SEEK_END: {outcome}"


run_main(main)
