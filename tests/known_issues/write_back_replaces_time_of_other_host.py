"""Trigger: a program stores to a shared mapping, another host sets the file's modification time
while the first mount is paused (control: it runs), and the program calls msync.

Effect: the file gets the time of the msync.
"""
import mmap
import os
import signal

from cluster_harness import run_main, skip_test
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, MountCluster, write_file

EXPECTED_TIME = 1000


def main() -> tuple[bool, str]:
    if not HAS_SHARED_MAPPINGS:
        skip_test("shared mappings need Linux 6.9")
    with MountCluster() as cluster:
        path, other_path = (cluster.mount(name) + "/file" for name in "ab")
        write_file(path, b"old")
        mapping = mmap.mmap(os.open(path, os.O_RDWR), 3)
        mapping[:] = b"new"
        _, mount_process = cluster.mounts[0]
        if not IS_CONTROL:
            mount_process.send_signal(signal.SIGSTOP)
            os.waitpid(mount_process.pid, os.WUNTRACED)
        try:
            os.utime(other_path, (EXPECTED_TIME, EXPECTED_TIME))
        finally:
            mount_process.send_signal(signal.SIGCONT)
        mapping.flush()
        actual_time = os.stat(other_path).st_mtime
        return actual_time == EXPECTED_TIME, f"modification_time={actual_time}"


run_main(main)
