"""Trigger: a drain copies a file that one mount has cached, and another mount overwrites the copy at
once.

Effect: sendfile returns the old byte after that write, until the first mount's next poll.

Control: no drain.
"""
import errno
import os
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, wait_until, write_file


def send_first_byte(descriptor):
    """Returns None if the descriptor is stale."""
    reader, writer = os.pipe()
    try:
        os.sendfile(writer, descriptor, 0, 1)
    except OSError as error:
        if error.errno not in (errno.ESTALE, errno.EIO):
            raise
        return None
    return os.read(reader, 1)


def main():
    with MountCluster("--redundancy", "none") as cluster, ThreadPoolExecutor(1) as executor:
        first, second = cluster.mount("first"), cluster.mount("second")
        write_file(second + "/file", b"o" * 4096)
        descriptor = os.open(first + "/file", os.O_RDONLY)
        assert send_first_byte(descriptor) == b"o"
        if not IS_CONTROL:
            old_id = os.stat(second + "/file").st_ino
            drain = executor.submit(
                cluster.run, "server", "drain", "--id", 0, "--migrate", "--keep"
            )
            wait_until(lambda: os.stat(second + "/file").st_ino != old_id)
        os.pwrite(os.open(second + "/file", os.O_WRONLY), b"n", 0)
        actual = send_first_byte(descriptor)
        if not IS_CONTROL:
            drain.result()
        return actual != b"o", f"sendfile returned {actual}"


run_main(main)
