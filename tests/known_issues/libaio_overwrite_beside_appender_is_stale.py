"""Trigger: with async I/O, the host has the file open with O_APPEND (control: without it). Another
host extends the file, and a libaio write starts at the previous size.

Effect: the request equals that of an append, and gets ESTALE.
"""
import os

from cluster_harness import format_result, run_main
from kernel_calls import AioContext
from mount_support import IS_CONTROL, PAGE_SIZE, MountCluster


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        path = cluster.mount("first", "--async-io") + "/file"
        other_path = cluster.mount("second") + "/file"
        os.open(path, os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_APPEND))
        descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
        os.pwrite(descriptor, bytes(PAGE_SIZE), 0)
        os.pwrite(os.open(other_path, os.O_WRONLY), bytes(PAGE_SIZE), PAGE_SIZE)
        context = AioContext()
        context.submit_write(descriptor, b"x" * PAGE_SIZE, PAGE_SIZE)
        [result] = context.wait_for_results()
        return result == PAGE_SIZE, f"the write returned {format_result(result)}"


run_main(main)
