"""Trigger: the mount lacks ptrace access. A read into a shared mapping waits for a paused server.

Effect: the mount drops the mapping's pages meanwhile. The read and msync succeed, but the mapped
file keeps its old bytes.

Control: the mount has ptrace access.
"""
from cluster_harness import run_main
from mount_support import WITHOUT_PTRACE, MountCluster, check_read_into_mapping


def main():
    with MountCluster("--failover", "off") as cluster:
        directory = cluster.mount("mount", prefix=WITHOUT_PTRACE)
        return check_read_into_mapping(cluster, directory)


run_main(main)
