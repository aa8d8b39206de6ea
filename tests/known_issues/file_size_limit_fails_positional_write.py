"""Under `ulimit -f`, ordinary positional io_uring writes fail with ESTALE.

Trigger: one process on each of two hosts has a file size limit of 1 GiB. Both write the same header
at offset 0 of a new file.

Effect: the inode of a lone writer with a limit is not inflated, so the mount takes the write for a
possible append and refuses it.

With --control, the processes have no limit.
"""
import ctypes as C
import multiprocessing
import os
import resource
import sys

from cluster_harness import Cluster, IoUring, format_result, run_main

FILE_COUNT = 40


def write_headers(mount_point, barrier, results):
    if "--control" not in sys.argv:
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    ring, header, errors = IoUring(), C.create_string_buffer(b"h" * 128, 128), []
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{mount_point}/file{index}", os.O_WRONLY | os.O_CREAT)
        barrier.wait(20)
        result = ring.transfer(True, descriptor, header, 0)
        if result != len(header):
            errors.append(format_result(result))
        os.close(descriptor)
    results.put(errors)


def main():
    context = multiprocessing.get_context("fork")
    with Cluster("--servers", 3) as cluster:
        barrier, results = context.Barrier(2), context.Queue()
        for mount_point in [cluster.mount(name, "--threads", "1") for name in ("first", "second")]:
            process = context.Process(target=write_headers, args=(mount_point, barrier, results))
            process.start()
            cluster.children.append(process)
        errors = results.get(timeout=40) + results.get(timeout=10)
        return not errors, f"{len(errors)} of {2 * FILE_COUNT} writes failed: {set(errors)}"


run_main(main)
