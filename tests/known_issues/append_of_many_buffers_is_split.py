"""Trigger: a mount without ptrace access appends 1,024 small buffers with one writev, while another
mount writes past the end of the file.

Effect: the mount takes each request of the call for a new append, so the record is split.

Control: the mount has ptrace access.
"""
import os
import re
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import MIB, run_main
from mount_support import WITHOUT_PTRACE, MountCluster, read_file, wait_until

ROUND_COUNT, BUFFERS = 20, [b"a" * 2048] * 1024


def main():
    with MountCluster() as cluster, ThreadPoolExecutor(1) as executor:
        first = cluster.mount("first", prefix=WITHOUT_PTRACE)
        second = cluster.mount("second")
        for index in range(ROUND_COUNT):
            appender = os.open(f"{first}/{index}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            writer = os.open(f"{second}/{index}", os.O_WRONLY)
            append = executor.submit(os.writev, appender, BUFFERS)
            wait_until(lambda: os.fstat(writer).st_size != 0)
            os.pwrite(writer, b"w", 4 * MIB)
            size = append.result()
            runs = [run.span() for run in re.finditer(b"a+", read_file(f"{second}/{index}"))]
            if runs != [(0, size)]:
                return False, f"an append of size={size} is at {runs}"
        return True, f"{ROUND_COUNT} appends were contiguous"


run_main(main)
