"""Two hosts rename the same source to the same target, and both calls succeed.

Trigger: no fault, default settings. One process on each of two mounts claims the tasks of a queue
with rename("N.todo", "N.running"). The source exists once, so one call must fail with ENOENT.

With --control both processes use one mount.
"""
import multiprocessing
import os
import random
import sys
import time

from cluster_harness import Cluster, run_main

TASK_COUNT = 400


def claim_tasks(mount_point, barrier, results):
    claimed, duration = set(), 0.005
    for index in range(TASK_COUNT):
        barrier.wait(60)
        time.sleep(random.uniform(0, duration))
        start_time = time.monotonic()
        try:
            os.rename(f"{mount_point}/{index}.todo", f"{mount_point}/{index}.running")
        except FileNotFoundError:
            continue
        duration = min(time.monotonic() - start_time, 0.05)
        claimed.add(index)
    results.put(claimed)


def main():
    with Cluster("--servers", 3, "--capacity", "256MiB") as cluster:
        first_mount = cluster.mount("a")
        second_mount = first_mount if "--control" in sys.argv else cluster.mount("b")
        for index in range(TASK_COUNT):
            open(f"{first_mount}/{index}.todo", "x").close()
        barrier, results = multiprocessing.Barrier(2), multiprocessing.Queue()
        for mount_point in first_mount, second_mount:
            process = multiprocessing.Process(
                target=claim_tasks, args=(mount_point, barrier, results)
            )
            process.start()
            cluster.children.append(process)
        first, second = results.get(timeout=110), results.get(timeout=10)
    return (
        len(first ^ second) == TASK_COUNT,
        f"{len(first & second)} of {TASK_COUNT} renames succeeded in both processes, {TASK_COUNT - len(first | second)} in neither",
    )


run_main(main)
