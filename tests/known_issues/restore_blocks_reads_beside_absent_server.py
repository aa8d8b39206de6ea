"""After a restore of etcd, one absent server blocks the reads of bytes on the other servers.

Trigger: parity without failover; restore etcd, and start 3 of 4 servers.

Effect: reads of stripe units whose home runs time out.

Control: the same start without a restore.
"""
import time

from cluster_harness import UNIT, run_main
from operator_runbooks import IS_CONTROL, OperatedCluster, describe_difference, generate_bytes


def main():
    data = generate_bytes(1, 16 * UNIT)
    options = ["--failover", "off"]
    with OperatedCluster(
        "--servers", 4, "--capacity", "128MiB", "--lease-duration", "3s", *options
    ) as cluster:
        cluster.require_write("/file", data)
        servers = cluster.get_layout("/file")
        time.sleep(2)
        if IS_CONTROL:
            cluster.stop_cluster()
            cluster.start_role("etcd")
            cluster.start_role("meta")
        else:
            cluster.restore_etcd(cluster.back_up_etcd())
        cluster.start_role("server", excluded=[f"server-{servers[2]}"])
        time.sleep(10)
        difference = describe_difference(cluster.read_file("/file", UNIT), data[:UNIT])
        if difference:
            return (
                False,
                f"WRONG: {difference}: {cluster.error_message}; states={cluster.get_states()}",
            )
        return True, "right: the first stripe unit is readable"


run_main(main)
