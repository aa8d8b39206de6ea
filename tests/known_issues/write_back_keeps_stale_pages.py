"""Increments of a mapped counter are lost, although each is made under a lock and ends with msync.

Trigger: on each of two hosts, another process keeps storing to its own bytes of the same 16 pages,
and calls msync. The counter is in the last page.

Effect: a mount answers the notice of the other host's write before it has dropped the pages that it
is writing back, so a load after that host's msync returns the old value.

With --control, those other processes use separate pages.
"""
import mmap
import multiprocessing
import os
import struct
import sys
import time

from cluster_harness import MIB, Cluster, run_main

PAGE_SIZE, PAGE_COUNT, DURATION = 4096, 16, 10
COUNTER_OFFSET = PAGE_COUNT * PAGE_SIZE - 8


def map_file(path):
    return mmap.mmap(os.open(path, os.O_RDWR), MIB // 2)


def store_own_bytes(path, first_offset):
    mapping, deadline, value = map_file(path), time.monotonic() + DURATION, 0
    while time.monotonic() < deadline:
        value += 1
        for page in range(PAGE_COUNT):
            mapping[first_offset + page * PAGE_SIZE] = value % 256
        mapping.flush()


def increment_counter(path, increment_count, stale_count, last_value):
    mapping, deadline = map_file(path), time.monotonic() + DURATION
    values = memoryview(mapping).cast("q")
    while time.monotonic() < deadline:
        with increment_count.get_lock():
            value = values[COUNTER_OFFSET // 8]
            stale_count.value += value != last_value.value
            values[COUNTER_OFFSET // 8] = last_value.value = value + 1
            mapping.flush()
            increment_count.value += 1
        time.sleep(0.001)


def main():
    context = multiprocessing.get_context("fork")
    with Cluster("--servers", 3) as cluster:
        paths = [cluster.mount(name, "--threads", "1") + "/file" for name in ("first", "second")]
        with open(paths[0], "wb") as file:
            file.write(bytes(MIB))
        increment_count, stale_count, last_value = (context.Value("q") for _ in range(3))
        processes = []
        for index, path in enumerate(paths):
            first_offset = (
                (index + 1) * 2 * PAGE_COUNT * PAGE_SIZE if "--control" in sys.argv else index
            )
            processes.append(context.Process(target=store_own_bytes, args=(path, first_offset)))
            processes.append(
                context.Process(
                    target=increment_counter, args=(path, increment_count, stale_count, last_value)
                )
            )
        for process in processes:
            process.start()
            cluster.children.append(process)
        for process in processes:
            process.join(30)
        if any(process.exitcode != 0 for process in processes):
            raise RuntimeError("a process failed or hung")
        with open(paths[0], "rb") as file:
            (counter,) = struct.unpack("q", os.pread(file.fileno(), 8, COUNTER_OFFSET))
        return (
            counter == increment_count.value,
            f"counter={counter} after {increment_count.value} increments, {stale_count.value} stale loads",
        )


run_main(main)
