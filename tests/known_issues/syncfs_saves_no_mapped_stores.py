"""Trigger: a program stores to a shared mapping and calls syncfs and sync_file_range (control:
msync). Its mount is then killed.

Effect: the store is lost.
"""
import ctypes
import mmap
import os

from cluster_harness import libc, run_main, skip_test
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, MountCluster, read_file, write_file

SYNC_FILE_RANGE_WRITE_AND_WAIT = 7


def main() -> tuple[bool, str]:
    if not HAS_SHARED_MAPPINGS:
        skip_test("shared mappings need Linux 6.9")
    with MountCluster() as cluster:
        writer, reader = cluster.mount("writer"), cluster.mount("reader")
        write_file(writer + "/file", b"old")
        descriptor = os.open(writer + "/file", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 3)
        mapping[:] = b"new"
        if IS_CONTROL:
            mapping.flush()
        zero = ctypes.c_int64(0)
        assert libc.syncfs(descriptor) == 0
        assert libc.sync_file_range(descriptor, zero, zero, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0
        dict(cluster.mounts)[writer].kill()
        data = read_file(reader + "/file")
        return data == b"new", f"the file has {data!r}"


run_main(main)
