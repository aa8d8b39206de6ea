"""A file reads zeros if one disk is replaced between two restores, and another at the second
restore.

Trigger: a backup that lacks the file is restored; one disk is replaced and the cluster becomes
healthy; a backup that has the file is restored, and all servers start, another one of them on an
empty disk.

Effect: some stripe units read as zeros without an error.

Control: the second restore has all disks.
"""
import time

from cluster_harness import MIB, run_main
from operator_runbooks import IS_CONTROL, OperatedCluster, classify_units, generate_bytes


def main():
    data = generate_bytes(1, 6 * MIB)
    with OperatedCluster(
        "--servers", 6, "--capacity", "128MiB", "--lease-duration", "3s"
    ) as cluster:
        older_path = cluster.back_up_etcd()
        cluster.require_write("/file", data)
        servers = cluster.get_layout("/file")
        time.sleep(2)
        newer_path = cluster.back_up_etcd()
        first_name, second_name = (f"server-{server}" for server in servers[2:4])
        cluster.restore_etcd(older_path)
        cluster.start_role("server")
        time.sleep(5)
        cluster.require_healthy()
        cluster.stop(first_name)
        cluster.empty_disk(first_name)
        cluster.start(first_name)
        time.sleep(5)
        cluster.require_healthy()
        time.sleep(2)
        cluster.restore_etcd(newer_path)
        if not IS_CONTROL:
            cluster.empty_disk(second_name)
        cluster.start_role("server")
        time.sleep(5)
        cluster.wait_until_healthy(25)
        counts = classify_units(cluster, "/file", data, servers)
        is_right = all(set(outcomes) <= {"intact", "EIO"} for outcomes in counts.values())
        return is_right, f"stripe units by home server: {counts}; states={cluster.get_states()}"


run_main(main)
