"""A process takes an open file description lock and closes its only descriptor. After close has
returned, F_OFD_SETLK on another mount must succeed.

Expected: these locks are released when the process closes the file.

--control unlocks before the close.
"""
import fcntl
import os
import struct

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster

ROUND_COUNT = 100


def set_lock(fd, command, lock_type):
    fcntl.fcntl(fd, command, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 0, 0))


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("m1") + "/lock", cluster.mount("m2") + "/lock"
        other_fd = os.open(second, os.O_RDWR | os.O_CREAT)
        conflict_count = 0
        for _ in range(ROUND_COUNT):
            fd = os.open(first, os.O_RDWR)
            set_lock(fd, fcntl.F_OFD_SETLKW, fcntl.F_WRLCK)
            if IS_CONTROL:
                set_lock(fd, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
            os.close(fd)
            try:
                set_lock(other_fd, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
                set_lock(other_fd, fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
            except BlockingIOError:
                conflict_count += 1
        return (
            conflict_count == 0,
            f"{conflict_count} of {ROUND_COUNT} lock calls failed with EAGAIN after the holder had closed the file",
        )


run_main(main)
