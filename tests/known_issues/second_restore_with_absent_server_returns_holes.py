"""A file that only a second, newer backup has reads as zeros after one replaced disk and one absent
server.

Trigger: backup 1; write a file; backup 2; restore backup 1; replace the disk of server 1; restore
backup 2 without server 2. The repair of server 1 did not cover the file, because backup 1 lacks its
layout.

Control: no disk is replaced.
"""
from cluster_harness import UNIT, run_main
from operator_runbooks import IS_CONTROL, OperatedCluster, describe_difference, generate_bytes


def main():
    data = generate_bytes(1, 64 * UNIT)
    with OperatedCluster(
        "--servers", 3, "--capacity", "128MiB", "--lease-duration", "3s"
    ) as cluster:
        first_path = cluster.back_up_etcd()
        paths = [f"/file{index}" for index in range(4)]
        for path in paths:
            cluster.require_write(path, data)
        layouts = {path: cluster.get_layout(path) for path in paths}
        second_path = cluster.back_up_etcd()
        cluster.restore_etcd(first_path)
        cluster.start_role("server")
        cluster.require_healthy()
        if not IS_CONTROL:
            cluster.stop("server-1")
            cluster.empty_disk("server-1")
            cluster.start("server-1")
            cluster.require_healthy()
        cluster.restore_etcd(second_path)
        cluster.start_role("server", excluded=["server-2"])
        cluster.wait_for_state(2, "failed-over")
        for path in paths:
            for row in range(3):
                offset = (3 * row + layouts[path].index(2)) * UNIT
                result = cluster.read_file(path, UNIT, offset, timeout=1)
                if not isinstance(result, int) and result != data[offset : offset + UNIT]:
                    return (
                        False,
                        f"WRONG: {path} at offset={offset} has {describe_difference(result, data[offset:offset + UNIT])}",
                    )
        return True, "right: no read returned wrong bytes"


run_main(main)
