"""A second restore deletes files that have lost only one disk, which parity covers.

Trigger: files with 5 of 6 servers; a backup that lacks them is restored; two disks are replaced one
after the other; a backup that has them is restored.

Effect: every file on the second of those servers gives ESTALE, also if it never had the first.

Control: only the second disk is replaced.
"""
import time
from collections import Counter

from cluster_harness import MIB, run_main
from operator_runbooks import IS_CONTROL, OperatedCluster, describe_difference, generate_bytes


def main():
    data, paths = generate_bytes(1, MIB), [f"/file{index}" for index in range(6)]
    replaced_servers = [3] if IS_CONTROL else [0, 3]
    with OperatedCluster(
        "--servers", 6, "--capacity", "128MiB", "--lease-duration", "3s"
    ) as cluster:
        older_path = cluster.back_up_etcd()
        cluster.run("server", "drain", "--id", 0, "--keep")
        for path in paths:
            cluster.require_write(path, data)
        cluster.run("server", "drain", "--id", 0, "--cancel")
        layouts = {path: cluster.get_layout(path) for path in paths}
        time.sleep(2)
        newer_path = cluster.back_up_etcd()
        cluster.restore_etcd(older_path)
        cluster.start_role("server")
        for name in (f"server-{server}" for server in replaced_servers):
            time.sleep(5)
            cluster.require_healthy()
            cluster.stop(name)
            cluster.empty_disk(name)
            cluster.start(name)
        time.sleep(5)
        cluster.require_healthy()
        time.sleep(2)
        cluster.restore_etcd(newer_path)
        cluster.start_role("server")
        time.sleep(5)
        cluster.require_healthy()
        counts = Counter()
        for path in paths:
            lost_servers = tuple(server for server in replaced_servers if server in layouts[path])
            if len(lost_servers) > 1:
                continue
            counts[
                lost_servers,
                describe_difference(cluster.read_file(path, MIB, timeout=3), data) or "intact",
            ] += 1
        if not counts:
            raise RuntimeError("every file has all replaced servers")
        return (
            all(outcome == "intact" for _, outcome in counts),
            f"files by (lost disks, outcome): {dict(counts)}",
        )


run_main(main)
