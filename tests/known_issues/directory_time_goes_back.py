"""A directory's modification time goes back.

Trigger: several mounts create files in it at once, through two metadata services (control: in turn).
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, write_file


def create_file(path):
    write_file(path, b"")
    return os.stat(os.path.dirname(path)).st_mtime_ns


def main():
    with MountCluster("--metas", 2) as cluster:
        directories = [cluster.mount(f"mount{index}") + "/directory" for index in range(4)]
        os.mkdir(directories[0])
        executor = ThreadPoolExecutor(1 if IS_CONTROL else 8)
        deadline, count = time.monotonic() + 8, 0
        while time.monotonic() < deadline:
            paths = [f"{directories[index % 4]}/{index}" for index in range(count, count + 8)]
            count += len(paths)
            latest_time_ns = max(executor.map(create_file, paths))
            time.sleep(0.03)  # Longer than the kernel keeps a directory's attributes.
            if os.stat(directories[0]).st_mtime_ns < latest_time_ns:
                return False, f"the time went back after {count} creates"
        return True, f"the time never went back in {count} creates"


run_main(main)
