"""ACL values and libaio, which Python's library lacks."""
import ctypes
import mmap
import struct

from cluster_harness import call_kernel

ACCESS_ACL_NAME = "system.posix_acl_access"
IO_SETUP, IO_GETEVENTS, IO_SUBMIT = 206, 208, 209
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1


def encode_acl(uid, permission_bits):
    """Returns u::rwx,u:`uid`:`permission_bits`,g::rwx,m::rwx,o::---."""
    entries = [(1, 7, -1), (2, permission_bits, uid), (4, 7, -1), (16, 7, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


class AioContext:
    def __init__(self):
        self.context, self.buffers = ctypes.c_long(), []
        call_kernel(IO_SETUP, 8, ctypes.byref(self.context))

    def submit_read(self, descriptor, size, offset):
        self.submit_transfer(IOCB_CMD_PREAD, descriptor, bytes(size), offset)

    def submit_write(self, descriptor, data, offset):
        self.submit_transfer(IOCB_CMD_PWRITE, descriptor, data, offset)

    def submit_transfer(self, opcode, descriptor, data, offset):
        buffer = mmap.mmap(-1, len(data), flags=mmap.MAP_PRIVATE)
        buffer[:] = data
        self.buffers.append(buffer)
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        block = ctypes.create_string_buffer(
            struct.pack("16xHhIQQq16x", opcode, 0, descriptor, address, len(data), offset)
        )
        blocks = ctypes.c_void_p(ctypes.addressof(block))
        call_kernel(IO_SUBMIT, self.context.value, 1, ctypes.byref(blocks))

    def wait_for_results(self):
        count = len(self.buffers)
        events = ctypes.create_string_buffer(32 * count)
        call_kernel(IO_GETEVENTS, self.context.value, count, count, events, 0)
        self.buffers.clear()
        return [result for (result,) in struct.iter_unpack("16xq8x", events.raw)]
