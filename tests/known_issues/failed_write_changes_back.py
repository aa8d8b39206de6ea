"""A byte of a failed write that has been read as new must not become old again without a lost disk.

Trigger: the two other servers are paused, so a write stores its data but no parity, and times out.
They resume, and the new bytes are read. The home is then paused until it fails over. --control
leaves the home running.
"""
import sys

from cluster_harness import UNIT, Client, Cluster, run_main


def main():
    with Cluster("--servers", 3, "--capacity", "64MiB", "--lease-duration", "5s") as cluster:
        file, old_data, new_data = Client(cluster).open("/file"), b"o" * UNIT, b"n" * UNIT
        assert file.write(old_data, 0) == UNIT
        home, *others = [f"server-{server}" for server in cluster.get_layout("/file")]
        for name in others:
            cluster.pause(name)
        assert file.set_timeout(1).write(new_data, 0) < 0
        first = file.set_timeout(30).read(UNIT, 0)
        if "--control" not in sys.argv:
            cluster.pause(home)
        for name in others:
            cluster.resume(name)
        second = Client(cluster).open("/file").set_timeout(30).read(UNIT, 0)
        assert first == new_data and second in (old_data, new_data)
        return second == new_data, f"the first read returned {first[:1]}, the second {second[:1]}"


run_main(main)
