"""Trigger: with async I/O, a ring has a completed entry at offset 0. Linked writes at the file offset
follow, whose slots are reused before they start (control: the slots stay as they are).

Effect: these writes succeed, and replace each other.
"""
import ctypes
import os
import struct

from cluster_harness import IoUring, call_kernel, run_main
from mount_support import IS_CONTROL, MountCluster, read_file

IO_URING_ENTER = 426
ENTRY_SIZE = 64
FILE_OFFSET = 2**64 - 1


def write_after_link(descriptor: int, record: bytes) -> int:
    ring = IoUring(2)
    pipe_output, pipe_input = os.pipe()
    signal_buffer, buffer = ctypes.create_string_buffer(1), ctypes.create_string_buffer(record, 1)
    ring.prepare_transfer(False, pipe_output, signal_buffer, FILE_OFFSET, is_linked=True)
    ring.prepare_transfer(True, descriptor, buffer, FILE_OFFSET)
    struct.pack_into("I", ring.ring, ring.sq[1], ring.count)
    call_kernel(IO_URING_ENTER, ring.fd, 2, 0, 0, 0, 0)
    if not IS_CONTROL:
        ring.entries[:] = bytes(2 * ENTRY_SIZE)
    os.write(pipe_input, b"x")
    call_kernel(IO_URING_ENTER, ring.fd, 0, 2, 1, 0, 0)
    return int(struct.unpack_from("Qi", ring.ring, ring.cq[5] + 16)[1])


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        path = cluster.mount("writer", "--async-io") + "/file"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        older_ring = IoUring()
        older_ring.transfer(True, descriptor, ctypes.create_string_buffer(b"-", 1), 0)
        records = [b"a", b"b", b"c"]
        expected = b"".join(r for r in records if write_after_link(descriptor, r) == 1)
        data = read_file(path)
        return data.startswith(expected), f"acknowledged={expected!r} file={data!r}"


run_main(main)
