"""Trigger: a thread that splices the cached last page of a file is preempted while another mount
extends the file within that page. That needs a kernel with full preemption.

Effect: the kernel combines the old page with the new size, and returns zeros that the file never had.

Control: the reader uses O_DIRECT, which bypasses the page cache.
"""
import functools
import mmap
import os
import time

from cluster_harness import run_main, skip_test
from mount_support import IS_CONTROL, PAGE_SIZE, MountCluster

READER_COUNT = 4


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        writer = os.open(second + "/file", os.O_WRONLY | os.O_CREAT)
        size = os.write(writer, b"x")
        reader = os.open(first + "/file", os.O_RDONLY | (os.O_DIRECT if IS_CONTROL else 0))
        has_padding = mmap.mmap(-1, 1)

        def splice_page(pipe):
            if 0 in os.read(pipe[0], os.sendfile(pipe[1], reader, 0, PAGE_SIZE)):
                has_padding[0] = 1

        for _ in range(READER_COUNT):
            cluster.run_repeatedly(functools.partial(splice_page, os.pipe()))
        # The readers share one CPU with a busy loop, so that a preemption can outlast an extension.
        cluster.run_repeatedly(lambda: None)
        for pid in cluster.child_pids:
            os.sched_setaffinity(pid, {max(os.sched_getaffinity(0))})
        deadline = time.monotonic() + 15
        while not has_padding[0] and time.monotonic() < deadline:
            size += os.write(writer, b"x")
            time.sleep(0.03)
    if not has_padding[0]:
        skip_test("no preemption hit the race, which a test cannot force")
    return False, f"the page had padding at size={size}"


run_main(main)
