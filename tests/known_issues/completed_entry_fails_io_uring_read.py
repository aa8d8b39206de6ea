"""Trigger: a ring has a completed read at offset -1, and its descriptor number is reused for a file
of the mount. The kernel does not advance the file offset for io_uring, which a mount assumes if it
cannot create a ring itself.

Effect: the mount takes a read with the explicit offset 0 for that entry, and fails it with EIO.

Control: the first read has an explicit offset.
"""
import ctypes as C
import errno
import os

from cluster_harness import IoUring, format_result, run_main
from mount_support import IS_CONTROL, MountCluster, write_file

FILE_OFFSET = 2**64 - 1


def main():
    with MountCluster() as cluster:
        path = cluster.mount("mount", prefix=[os.environ["WITHOUT_RING_SETUP"]]) + "/file"
        write_file(path, b"text")
        ring, buffer = IoUring(entry_count=2), C.create_string_buffer(4)
        descriptor = os.open("/dev/zero", os.O_RDONLY)
        assert ring.transfer(False, descriptor, buffer, 0 if IS_CONTROL else FILE_OFFSET) == 4
        os.dup2(os.open(path, os.O_RDONLY | os.O_DIRECT), descriptor)
        result = ring.transfer(False, descriptor, buffer, 0)
        assert result == -errno.EIO or buffer.raw == b"text", result
        return result == 4, f"expected=4, actual={format_result(result)}"


run_main(main)
