"""Trigger: the write-back of two pages with many small changes (control: with two large ones) waits
for the paused metadata service. Another host writes between those changes.

Effect: the mapping misses that write after it has returned.
"""
import ctypes
import mmap
import os
import threading
import time

from cluster_harness import libc, run_main, skip_test
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster

MS_SYNC = 4
SIZE, HALF_PAGE_SIZE = 2 * PAGE_SIZE, PAGE_SIZE // 2
STRIDE = 1 if IS_CONTROL else 2


def main() -> tuple[bool, str]:
    if not HAS_SHARED_MAPPINGS:
        skip_test("shared mappings need Linux 6.9")
    with MountCluster() as cluster:
        writer = os.open(cluster.mount("writer") + "/file", os.O_RDWR | os.O_CREAT)
        os.write(writer, bytes(SIZE))
        mapping = mmap.mmap(os.open(cluster.mount("mapper") + "/file", os.O_RDWR), SIZE)
        assert mapping[:] == bytes(SIZE)
        address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
        cluster.pause("meta-0")
        stores = b"a" * (HALF_PAGE_SIZE // STRIDE)
        mapping[:HALF_PAGE_SIZE:STRIDE] = mapping[-HALF_PAGE_SIZE::STRIDE] = stores
        threading.Thread(target=libc.msync, args=(address, SIZE, MS_SYNC), daemon=True).start()
        time.sleep(1)
        os.pwrite(writer, b"b" * PAGE_SIZE, HALF_PAGE_SIZE)
        value = mapping[PAGE_SIZE]
        return value == ord("b"), f"the mapping shows value={value}"


run_main(main)
