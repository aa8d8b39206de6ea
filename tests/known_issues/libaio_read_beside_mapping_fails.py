"""Trigger: with async I/O, a libaio read into ordinary memory waits for a paused server. Its process
has stored to a shared mapping of that file (control: it has no mapping).

Effect: the mount drops the mapped pages and does not know the read's destination, so it gives EIO.
"""
import mmap
import os
import time

from cluster_harness import format_result, run_main, skip_test
from kernel_calls import AioContext
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster


def main() -> tuple[bool, str]:
    if not HAS_SHARED_MAPPINGS:
        skip_test("shared mappings need Linux 6.9")
    with MountCluster("--servers", 1) as cluster:
        path = cluster.mount("mount", "--async-io") + "/file"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        os.write(descriptor, bytes(2 * PAGE_SIZE))
        if not IS_CONTROL:
            mapping = mmap.mmap(descriptor, PAGE_SIZE)
            mapping[:1] = b"x"
            mapping.flush()
        context = AioContext()
        cluster.pause("server-0")
        context.submit_read(descriptor, PAGE_SIZE, PAGE_SIZE)
        time.sleep(3)
        cluster.resume("server-0")
        [result] = context.wait_for_results()
        return result == PAGE_SIZE, f"the read returned {format_result(result)}"


run_main(main)
