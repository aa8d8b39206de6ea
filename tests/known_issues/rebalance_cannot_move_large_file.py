"""Trigger: a host is added to a cluster that large files (control: small ones) have filled.

Effect: the old servers have no room for their share of a copy, so the rebalance moves nothing.
"""
import errno
import itertools

from cluster_harness import MIB, Client, Cluster, run_main
from meta_helpers import IS_CONTROL

FILE_MIB_COUNT = 2 if IS_CONTROL else 1024


def main() -> tuple[bool, str]:
    with Cluster("--servers", 4, "--capacity", "64MiB", "--rebuild-reserve", "on") as cluster:
        client = Client(cluster)
        for index in itertools.count():
            file = client.open(f"/{index // FILE_MIB_COUNT}")
            result = file.write(b"x" * MIB, index % FILE_MIB_COUNT * MIB)
            file.close()
            if result != MIB:
                break
        assert result == -errno.ENOSPC, result
        cluster.add_servers(server_count=5)
        result = cluster.run("rebalance", check=False)
        assert result.returncode == 0 or "no further copy" in result.stderr, result.stderr
        return result.returncode == 0, result.stderr


run_main(main)
