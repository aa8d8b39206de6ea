"""A server that dies again soon after each restart is never rebuilt.

Trigger: it restarts within the rebuild delay (control: it stays down).
"""
import time

from cluster_harness import Cluster, run_main
from meta_helpers import IS_CONTROL, wait_until


def main():
    options = ("--capacity", "128MiB", "--rebuild-delay", "5s", "--failover-timeout", "3s")
    with Cluster("--servers", 4, *options) as cluster:

        def get_state():
            return next((item["state"] for item in cluster.get_servers() if item["id"] == 1), "")

        for _ in range(3):
            cluster.kill("server-1")
            if wait_until(lambda: get_state() == "rebuilt", 6, 0.3):
                return True, "the server was rebuilt"
            if not IS_CONTROL:
                cluster.start("server-1")
                time.sleep(1)
        return False, f"state={get_state()} after three crashes"


run_main(main)
