"""Expected: after mount 1 has extended a file, mount 2 makes the calls that the kernel answers from
its copy of the size: FIONREAD, a lock relative to SEEK_END, SEEK_CUR after an append of more than
one request, and statx with AT_STATX_DONT_SYNC.

Expected: the reported size is the largest acknowledged write end. AT_STATX_DONT_SYNC may give any
size that the file has had.

--control waits 1 s and calls fstat first, and uses statx without that flag.
"""
import ctypes as C
import fcntl
import os
import struct
import termios
import time

from cluster_harness import MIB, call_kernel, run_main
from mount_support import IS_CONTROL, MountCluster

OLD_SIZE, NEW_SIZE, ROUND_COUNT = 100, 20000, 5
AT_EMPTY_PATH, AT_STATX_DONT_SYNC, LOCK_FORMAT = 0x1000, 0x4000, "hhqqi4x"


def get_size_from_fionread(fd, other_fd):
    return struct.unpack("i", fcntl.ioctl(fd, termios.FIONREAD, bytes(4)))[0]


def get_size_from_lock(fd, other_fd):
    fcntl.fcntl(
        fd, fcntl.F_OFD_SETLK, struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_END, 0, 1, 0)
    )
    return struct.unpack(
        LOCK_FORMAT,
        fcntl.fcntl(
            other_fd,
            fcntl.F_OFD_GETLK,
            struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0),
        ),
    )[2]


def get_size_from_append(fd, other_fd):
    size = os.write(fd, bytes(2 * MIB))
    return os.lseek(fd, 0, os.SEEK_CUR) - size


def get_size_from_statx(fd, other_fd):
    result = C.create_string_buffer(256)
    call_kernel(
        332, fd, b"", AT_EMPTY_PATH | (0 if IS_CONTROL else AT_STATX_DONT_SYNC), 0x7FF, result
    )
    size = struct.unpack_from("Q", result, 40)[0]
    return NEW_SIZE if size in (0, OLD_SIZE) else size


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("m1"), cluster.mount("m2")
        wrong_sizes = {}
        for get_size in (
            get_size_from_fionread,
            get_size_from_lock,
            get_size_from_append,
            get_size_from_statx,
        ):
            for index in range(ROUND_COUNT):
                path = f"/{get_size.__name__}{index}"
                other_fd = os.open(first + path, os.O_RDWR | os.O_CREAT)
                os.write(other_fd, bytes(OLD_SIZE))
                fd = os.open(
                    second + path,
                    os.O_WRONLY | os.O_APPEND if get_size is get_size_from_append else os.O_RDWR,
                )
                os.write(other_fd, bytes(NEW_SIZE - OLD_SIZE))
                if IS_CONTROL:
                    time.sleep(1)
                    os.fstat(fd)
                if (size := get_size(fd, other_fd)) != NEW_SIZE:
                    wrong_sizes.setdefault(get_size.__name__.rsplit("_", 1)[1], []).append(size)
                os.close(fd)
                os.close(other_fd)
        return not wrong_sizes, f"expected size={NEW_SIZE}; wrong: " + str(
            {
                name: f"{len(sizes)} of {ROUND_COUNT}, such as {sizes[0]}"
                for name, sizes in wrong_sizes.items()
            }
        )


run_main(main)
