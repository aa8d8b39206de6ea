"""The threads that a burst of ranks makes a mount start never end, so it stays at a thread limit.

Control: the burst has one process.
"""
import os
import time

from cluster_harness import run_main
from meta_helpers import IS_CONTROL, UserProcess, wait_until
from mount_support import MountCluster, write_file


def write_at(start_time, path):
    time.sleep(max(0, start_time - time.monotonic()))
    for _ in range(3):
        write_file(path, b"data")


def main():
    with MountCluster() as cluster:
        directory = cluster.mount("mount")
        write_file(directory + "/first", b"data")
        task_path = f"/proc/{cluster.mounts[0][1].pid}/task"
        initial_count, start_time = len(os.listdir(task_path)), time.monotonic() + 1
        paths = [f"{directory}/{index}" for index in range(1 if IS_CONTROL else 100)]
        for process in [UserProcess(0, write_at, start_time, path) for path in paths]:
            process.get_result()
        has_shrunk = wait_until(lambda: len(os.listdir(task_path)) <= initial_count + 10, 8)
        return has_shrunk, f"{initial_count} threads became {len(os.listdir(task_path))}"


run_main(main)
