"""Overlapping libaio writes of one thread apply in reverse order.

Trigger: a mount with async I/O (control: without).
"""
import os

from cluster_harness import KIB, MIB, run_main
from kernel_calls import AioContext
from mount_support import IS_CONTROL, MountCluster


def main():
    with MountCluster() as cluster:
        path = cluster.mount("mount", "--no-async-io" if IS_CONTROL else "--async-io") + "/file"
        descriptor, context = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT), AioContext()
        for index in range(100):
            context.submit_write(descriptor, b"a" * MIB, 0)
            context.submit_write(descriptor, b"b" * 4 * KIB, 0)
            if min(context.wait_for_results()) > 0 and os.pread(descriptor, 1, 0) == b"a":
                return False, f"the earlier write won in round {index}"
        return True, "the later write won in every round"


run_main(main)
