"""Trigger: a ring has a completed entry with an explicit offset on a registered file, and then
writes to that file twice at offset -1, on a kernel that does not advance the file offset.

Effect: the mount cannot tell that the requests are at the file offset. Both succeed, and the second
replaces the first.

Control: the file is not registered.
"""
import ctypes as C
import os

from cluster_harness import MIB, IoUring, call_kernel, run_main
from mount_support import IS_CONTROL, MountCluster

IO_URING_REGISTER, IORING_REGISTER_FILES, FILE_OFFSET = 427, 2, 2**64 - 1


def main():
    with MountCluster() as cluster:
        descriptor = os.open(cluster.mount("mount") + "/file", os.O_RDWR | os.O_CREAT)
        ring = IoUring(entry_count=2)
        descriptors = (C.c_int * 1)(descriptor)
        call_kernel(IO_URING_REGISTER, ring.fd, IORING_REGISTER_FILES, descriptors, 1)

        def write_data(data, offset):
            buffer = C.create_string_buffer(data, len(data))
            file = descriptor if IS_CONTROL else 0
            return ring.transfer(True, file, buffer, offset, is_registered=not IS_CONTROL)

        expected = b""
        for record in (b"a", b"b"):
            assert write_data(b"index", MIB) == 5
            if write_data(record, FILE_OFFSET) == 1:
                expected += record
        actual = os.pread(descriptor, len(expected), 0)
        return actual == expected, f"expected={expected}, actual={actual}"


run_main(main)
