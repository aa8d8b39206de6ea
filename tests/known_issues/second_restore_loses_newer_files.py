"""A file that a second, newer backup brings back is lost as a whole.

Trigger: etcd and the disks of 2 of 6 servers are lost (with --none: no parity and one disk; with
--in-turn: two disks are replaced one after the other, within the redundancy). An older backup is
restored first, and a newer one after the repairs.

Effect: the file that only the newer backup has gives ESTALE, also for its intact parts.

Control: the newer backup is restored both times.
"""
import sys
import time

from cluster_harness import MIB, run_main
from operator_runbooks import (
    IS_CONTROL,
    OperatedCluster,
    classify_units,
    generate_bytes,
    start_accepting_loss,
)


def main():
    data, has_parity, is_in_turn = (
        generate_bytes(1, 6 * MIB),
        "--none" not in sys.argv,
        "--in-turn" in sys.argv,
    )
    with OperatedCluster(
        "--servers",
        6,
        "--capacity",
        "128MiB",
        "--lease-duration",
        "3s",
        "--redundancy",
        "parity" if has_parity else "none",
    ) as cluster:
        older_path = cluster.back_up_etcd()
        cluster.require_write("/file", data)
        servers = cluster.get_layout("/file")
        time.sleep(2)
        newer_path = cluster.back_up_etcd()
        lost_names = [f"server-{server}" for server in servers[2 : 4 if has_parity else 3]]
        cluster.restore_etcd(newer_path if IS_CONTROL else older_path)
        cluster.start_role("server", excluded=[] if is_in_turn else lost_names)
        for name in lost_names:
            if is_in_turn:
                time.sleep(5)
                cluster.require_healthy()
                cluster.stop(name)
                cluster.empty_disk(name)
                cluster.start(name)
            else:
                cluster.empty_disk(name)
                start_accepting_loss(cluster, name)
        time.sleep(5)
        cluster.require_healthy()
        time.sleep(2)
        cluster.restore_etcd(newer_path)
        cluster.start_role("server")
        time.sleep(7)
        counts = classify_units(cluster, "/file", data, servers)
        is_right = all(set(outcomes) <= {"intact", "EIO"} for outcomes in counts.values())
        return (
            is_right,
            f'{"right" if is_right else "WRONG"}: stripe units by home server: {counts}',
        )


run_main(main)
