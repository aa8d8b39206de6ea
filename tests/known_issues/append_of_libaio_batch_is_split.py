"""Trigger: one io_submit has two writes with RWF_APPEND, the first of 16 MiB, while another mount
writes past the end of the file.

Effect: the mount takes each request of that write for a new append, so the record is split.

Control: the call has only that write.
"""
import ctypes as C
import os
import struct
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import MIB, call_kernel, run_main
from mount_support import IS_CONTROL, MountCluster, wait_until

IO_SETUP, IO_SUBMIT, IOCB_CMD_PWRITE = 206, 209, 1
RECORD = C.create_string_buffer(b"a" * 16 * MIB, 16 * MIB)


def submit_appends(descriptor, sizes):
    context = C.c_long()
    call_kernel(IO_SETUP, len(sizes), C.byref(context))
    fields = (os.RWF_APPEND, IOCB_CMD_PWRITE, descriptor, C.addressof(RECORD))
    blocks = [C.create_string_buffer(struct.pack("12xIH2xIQQ24x", *fields, s)) for s in sizes]
    addresses = (C.c_void_p * len(blocks))(*map(C.addressof, blocks))
    assert call_kernel(IO_SUBMIT, context, len(blocks), addresses) == len(blocks)


def main():
    with MountCluster() as cluster, ThreadPoolExecutor(1) as executor:
        appender = os.open(cluster.mount("first") + "/log", os.O_WRONLY | os.O_CREAT)
        writer = os.open(cluster.mount("second") + "/log", os.O_RDWR)
        sizes = [len(RECORD)] if IS_CONTROL else [len(RECORD), 1]
        append = executor.submit(submit_appends, appender, sizes)
        wait_until(lambda: append.done() or os.fstat(writer).st_size != 0)
        os.pwrite(writer, b"w", 2 * len(RECORD))
        append.result()
        size = os.pread(writer, len(RECORD), 0).count(b"a")
        return size == len(RECORD), f"{size} of {len(RECORD)} bytes are at the start of the file"


run_main(main)
