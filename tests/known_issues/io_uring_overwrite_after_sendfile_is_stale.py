"""Trigger: a mount sends the end of a file with sendfile, and another mount writes at that end. The
first overwrites those bytes with io_uring.

Effect: the inode is not inflated, so the request equals that of an append, and gets ESTALE.

Control: there is no sendfile.
"""
import ctypes as C
import os

from cluster_harness import IoUring, format_result, run_main, skip_test
from mount_support import IS_CONTROL, KERNEL_VERSION, MountCluster


def main():
    if KERNEL_VERSION < [6, 18]:
        skip_test("the bug does not show on Linux 6.1 or 6.12")
    with MountCluster() as cluster:
        first = os.open(cluster.mount("first") + "/file", os.O_RDWR | os.O_CREAT)
        second = os.open(cluster.mount("second") + "/file", os.O_WRONLY)
        os.pwrite(first, b"a", 0)
        if not IS_CONTROL:
            os.sendfile(os.memfd_create("output"), first, 0, 1)
        os.pwrite(second, b"b", 1)
        result = IoUring().transfer(True, first, C.create_string_buffer(b"c", 1), 1)
        return result == 1, f"the write returned {format_result(result)}"


run_main(main)
