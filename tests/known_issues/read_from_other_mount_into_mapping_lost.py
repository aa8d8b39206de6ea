"""Trigger: a read from one mount into a shared mapping of another waits for a paused server.

Effect: the second mount drops the mapping's pages meanwhile, and does not see the read. The read
and msync succeed, but the mapped file keeps its old bytes.

Control: both files are on one mount.
"""
from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, check_read_into_mapping


def main():
    with MountCluster("--failover", "off") as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        return check_read_into_mapping(cluster, first, first if IS_CONTROL else second)


run_main(main)
