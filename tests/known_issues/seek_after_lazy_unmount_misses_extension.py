"""Trigger: on a mount without ptrace access, a file is opened after `umount -l`, and another mount
then extends it.

Effect: the next SEEK_END gives EIO. During further extensions, the one after it can return the
inflated size.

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
        second_path = cluster.mount("second") + "/file"
        write_file(second_path, b"text")
        root = os.open(path, os.O_RDONLY)
        run_command("fusermount3", "-u", "-z", path)
        time.sleep(3)
        descriptor = os.open("file", os.O_RDONLY, dir_fd=root)
        with open(second_path, "ab") as file:
            file.write(b"more")
        outcome = get_outcome(os.lseek, descriptor, 0, os.SEEK_END)
        return outcome == "ok", f"SEEK_END: {outcome}"


run_main(main)
