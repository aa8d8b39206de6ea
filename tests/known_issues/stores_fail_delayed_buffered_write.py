"""Trigger: a mount is paused for 6 s with a buffered write. Another mount then writes back small
stores to other bytes of that page.

Effect: the buffered bytes are lost and fsync gives EIO, although nobody appended or wrote to those
bytes.

--control stores one contiguous range.
"""
import mmap
import os
import signal
import sys
import time

from cluster_harness import Cluster, run_main


def main():
    with Cluster("--servers", 3) as cluster:
        first = cluster.mount("first", "--threads", "2", "--write-behind")
        first_process = cluster.mounts[-1][1]
        second = cluster.mount("second", "--threads", "2")
        other = os.open(f"{second}/file", os.O_RDWR | os.O_CREAT)
        os.write(other, b"-" * 4096)
        writer, error = os.open(f"{first}/file", os.O_RDWR), None
        with mmap.mmap(other, 4096) as mapping:
            os.pwrite(writer, b"header", 0)
            first_process.send_signal(signal.SIGSTOP)
            time.sleep(6)
            mapping[slice(100, 1000) if "--control" in sys.argv else slice(100, 3700, 4)] = (
                b"s" * 900
            )
            mapping.flush()
        first_process.send_signal(signal.SIGCONT)
        try:
            os.fsync(writer)
        except OSError as exception:
            error = exception
        content = os.pread(other, 6, 0)
        return error is None and content == b"header", f"fsync error={error}, content={content}"


run_main(main)
