"""Trigger: a ring has a completed read into a shared mapping. Another mount's write drops its
pages during a read into ordinary memory that is linked to a write, and so runs in a worker thread.

Effect: the mount cannot tell the two entries apart, and answers EAGAIN so that the kernel repeats
the read. The kernel passes that error to the program.

Control: the first read fills ordinary memory too.
"""
import ctypes as C
import errno
import mmap
import os
import time

from cluster_harness import IoUring, format_result, run_main
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster, write_file


def main():
    if not HAS_SHARED_MAPPINGS:
        return True, "shared mappings need Linux 6.9"
    with MountCluster() as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        for name in ("/source", "/target"):
            write_file(first + name, bytes(PAGE_SIZE))
        source = os.open(first + "/source", os.O_RDWR)
        writer = os.open(second + "/target", os.O_WRONLY)
        mapping = mmap.mmap(os.open(first + "/target", os.O_RDWR), PAGE_SIZE)
        buffer = C.create_string_buffer(1)
        first_buffer = buffer if IS_CONTROL else (C.c_char * 1).from_buffer(mapping)
        idle_ring, ring = IoUring(), IoUring(entry_count=2)
        assert idle_ring.transfer(False, source, first_buffer, 0) == 1
        cluster.run_repeatedly(lambda: os.pwrite(writer, mapping[:1], 1))
        deadline, results = time.monotonic() + 10, [1, 1]
        while results == [1, 1] and time.monotonic() < deadline:
            ring.prepare_transfer(True, source, buffer, 0, is_linked=True)
            ring.prepare_transfer(False, source, buffer, 0)
            results = ring.submit_and_wait(2)
        return -errno.EAGAIN not in results, f"results={[format_result(r) for r in results]}"


run_main(main)
