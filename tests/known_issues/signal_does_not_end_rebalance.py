"""SIGINT does not end a rebalance whose copies wait for a paused server without failover.

Control: no server is paused.
"""
import os
import signal
import subprocess

from cluster_harness import EXECUTABLE, MIB, Client, Cluster, run_main
from meta_helpers import IS_CONTROL, wait_until


def main():
    with Cluster("--servers", 2, "--capacity", "256MiB", "--failover", "off") as cluster:
        client = Client(cluster)
        for index in range(4):
            client.open(f"/file{index}").write(os.urandom(16 * MIB), 0)
        cluster.run("cluster", "up", "--dir", cluster.directory, "--servers", 3)
        rebalance = subprocess.Popen([EXECUTABLE, "rebalance"], env=cluster.environment)
        cluster.children.append(rebalance)
        while rebalance.poll() is None:
            if ".stripeflow" in cluster.run("ls", "--json", "sf:/", check=False).stdout:
                break
        if not IS_CONTROL:
            cluster.pause("server-1")
        rebalance.send_signal(signal.SIGINT)
        has_ended = wait_until(lambda: rebalance.poll() is not None, 8)
        return has_ended, f"has_ended={has_ended}"


run_main(main)
