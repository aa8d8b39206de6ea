"""stat of a directory by path misses a create that another mount has completed.

Trigger: other processes call stat on that directory through the same mount (control: none does).
"""
import os
import time

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster


def main():
    with MountCluster() as cluster:
        path, writer = cluster.mount("reader") + "/directory", cluster.mount("writer")
        os.mkdir(path)
        for _ in range(0 if IS_CONTROL else 6):
            cluster.run_repeatedly(lambda: os.stat(path))
        previous_time_ns = os.stat(path).st_mtime_ns
        deadline, index = time.monotonic() + 15, 0
        while time.monotonic() < deadline:
            os.symlink("target", f"{writer}/directory/{index}")
            index += 1
            if (time_ns := os.stat(path).st_mtime_ns) == previous_time_ns:
                return False, f"stat missed create {index}"
            previous_time_ns = time_ns
        return True, f"stat showed all {index} creates"


run_main(main)
