"""The write-back of a mapped store replaces a modification time that was set after the store.

Control: msync precedes futimens.
"""
import mmap
import os

from cluster_harness import run_main
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster, write_file


def main():
    if not HAS_SHARED_MAPPINGS:
        return True, "shared mappings need Linux 6.9"
    with MountCluster() as cluster:
        path = cluster.mount("mount") + "/file"
        write_file(path, bytes(PAGE_SIZE))
        descriptor = os.open(path, os.O_RDWR)
        mapping = mmap.mmap(descriptor, PAGE_SIZE)
        mapping[0] = 1
        if IS_CONTROL:
            mapping.flush()
        os.utime(descriptor, (1000, 1000))
        mapping.flush()
        seconds = os.stat(path).st_mtime
        return seconds == 1000, f"modification_time={seconds}, expected 1000"


run_main(main)
