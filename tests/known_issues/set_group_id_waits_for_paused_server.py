"""Trigger: chmod sets the set-group-ID bit of a file while one of its servers is paused.

Effect: the call waits for that server or its failover, here until the timeout.

Control: the mode lacks that bit.
"""
import os

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, write_file


def main():
    with MountCluster() as cluster:
        path = cluster.mount("mount") + "/file"
        write_file(path, b"data")
        descriptor = os.open(cluster.mount("caller", "--timeout", "5s") + "/file", os.O_RDONLY)
        cluster.pause(f"server-{cluster.get_layout('/file')[0]}")
        outcome = get_outcome(os.fchmod, descriptor, 0o664 if IS_CONTROL else 0o2664)
        return outcome == "ok", f"fchmod: {outcome}"


run_main(main)
