"""Trigger: another host changes the owner (control: the mode) of a directory that this host has just
used.

Effect: the next path through it waits until the kernel's earlier replies have expired, after 1 s.
"""
import os
import time

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, write_file


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        first, second = (cluster.mount(name) + "/directory" for name in ("first", "second"))
        os.mkdir(second)
        write_file(second + "/file", b"")
        # Measured from the first use, so that a slow host cannot hide the wait.
        start_time = time.monotonic()
        os.stat(first + "/file")
        if IS_CONTROL:
            os.chmod(second, 0o700)
        else:
            os.chown(second, 60001, 60001)
        os.stat(first + "/file")
        duration = time.monotonic() - start_time
        return duration < 0.9, f"duration={duration:.2f} s"


run_main(main)
