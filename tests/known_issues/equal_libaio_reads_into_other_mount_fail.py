"""Trigger: one io_submit has two reads of the same bytes into a shared mapping of another mount.

Effect: both fail with EIO. Their mount cannot see whether the other one has dropped the pages, nor
tell which of the two buffers it would have to fill again.

Control: the reads have different offsets.
"""
import ctypes as C
import mmap
import os
import struct

from cluster_harness import call_kernel, run_main, skip_test
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster, write_file

IO_SETUP, IO_GETEVENTS, IO_SUBMIT = 206, 208, 209


def main():
    if not HAS_SHARED_MAPPINGS:
        skip_test("shared mappings need Linux 6.9")
    with MountCluster() as cluster:
        paths = [f"{cluster.mount(name)}/{name}" for name in ("source", "target")]
        for path in paths:
            write_file(path, bytes(PAGE_SIZE))
        source, target = (os.open(path, os.O_RDWR) for path in paths)
        mapping = mmap.mmap(target, PAGE_SIZE)
        address = C.addressof(C.c_char.from_buffer(mapping))
        blocks = [
            struct.pack("20xIQQq16x", source, address + index, 1, index if IS_CONTROL else 0)
            for index in range(2)
        ]
        context, events = C.c_long(), (C.c_long * 8)()
        call_kernel(IO_SETUP, 2, C.byref(context))
        call_kernel(IO_SUBMIT, context, 2, (C.c_char_p * 2)(*blocks))
        call_kernel(IO_GETEVENTS, context, 2, 2, events, None)
        return events[2::4] == [1, 1], f"results={events[2::4]}"


run_main(main)
