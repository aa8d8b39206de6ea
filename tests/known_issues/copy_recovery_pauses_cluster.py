"""Trigger: after a restore of etcd, `reclaim --recover-copies` finds a copy (control: none).

Effect: reads of another file wait for a lease, so they exceed a timeout of half of that.
"""
import errno
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import Client, Cluster, run_main
from meta_helpers import IS_CONTROL, back_up_etcd, restore_etcd

LEASE_SECONDS = 3


def main() -> tuple[bool, str]:
    options = ("--servers", 3, "--capacity", "128MiB", "--lease-duration", f"{LEASE_SECONDS}s")
    with Cluster(*options) as cluster:
        client = Client(cluster)
        for path in ("/moved", "/other"):
            assert client.open(path).write(b"text", 0) == 4
        backup_directory = back_up_etcd(cluster)
        if not IS_CONTROL:
            cluster.run("cp", "sf:/moved", "sf:/moved")
        restore_etcd(cluster, backup_directory, stops_servers=False)
        assert cluster.wait_until_healthy(timeout=300)
        file = Client(cluster).open("/other").set_timeout(LEASE_SECONDS / 2)
        recovery = ThreadPoolExecutor().submit(cluster.run, "reclaim", "--recover-copies")
        results = set()
        while not recovery.done():
            results.add(file.read(4, 0))
        recovery.result()
        assert results <= {b"text", -errno.ETIMEDOUT}, results
        return -errno.ETIMEDOUT not in results, f"results={results}"


run_main(main)
