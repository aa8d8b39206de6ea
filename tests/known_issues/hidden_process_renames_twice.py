"""Trigger: two mounts rename one source to one target at once, and one is in its own PID namespace.

Effect: both calls succeed, because that mount cannot tell which lookups belong to one rename.

Control: the mount shares the PID namespace.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, write_file

RACE_COUNT = 400


def main():
    with MountCluster() as cluster, ThreadPoolExecutor(1) as executor:
        prefix = () if IS_CONTROL else ("unshare", "--pid", "--fork", "--kill-child")
        first, second = cluster.mount("first", prefix=prefix), cluster.mount("second")
        rename_time = 0.005
        for index in range(RACE_COUNT):
            source, target = f"/{index}.queued", f"/{index}.claimed"
            write_file(second + source, b"")
            start_time = time.monotonic()
            other = executor.submit(get_outcome, os.rename, second + source, second + target)
            time.sleep(rename_time * (index % 20) / 20)
            outcomes = {get_outcome(os.rename, first + source, first + target), other.result()}
            rename_time = time.monotonic() - start_time
            if outcomes == {"ok"}:
                return False, f"both renames of race {index} succeeded"
        return True, f"one rename failed in each of {RACE_COUNT} races"


run_main(main)
