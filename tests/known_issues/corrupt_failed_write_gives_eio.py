"""Promise 2: each byte of a failed write is old or new, also after a checksum error on one disk.

Trigger: the two other servers are paused, so a write stores its data but no parity, and times out.
One bit of that data flips. The read gives EIO, although the old value is intact. --control flips no
bit.
"""
import os
import signal
import sys

from cluster_harness import UNIT, Client, Cluster, format_result, run_main


def main():
    with Cluster("--servers", 3, "--capacity", "64MiB") as cluster:
        file, old_data, new_data = Client(cluster).open("/file"), os.urandom(UNIT), os.urandom(UNIT)
        assert file.write(old_data, 0) == UNIT
        home, *others = [f"server-{server}" for server in cluster.get_layout("/file")]
        for name in others:
            cluster.pause(name)
        assert file.set_timeout(1).write(new_data, 0) < 0
        cluster.kill(home, signal.SIGTERM)
        with open(cluster.get_data_directory(home) + "/log", "r+b") as log:
            offset = log.read().index(new_data[:64])
            if "--control" not in sys.argv:
                os.pwrite(log.fileno(), bytes([new_data[0] ^ 1]), offset)
        cluster.start(home)
        for name in others:
            cluster.resume(name)
        result = file.set_timeout(30).read(UNIT, 0)
        return result in (old_data, new_data), f"the read returned {format_result(result)}"


run_main(main)
