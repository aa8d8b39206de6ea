"""Trigger: a program calls posix_fallocate for more bytes than the cluster holds (control: for
1 MiB), and then writes them.

Effect: the allocation succeeds, and a write within it gets ENOSPC.
"""
import os

from cluster_harness import MIB, Cluster, run_main
from meta_helpers import IS_CONTROL, get_outcome

SIZE = MIB if IS_CONTROL else 128 * MIB


def main() -> tuple[bool, str]:
    with Cluster("--servers", 1, "--capacity", "64MiB") as cluster:
        descriptor = os.open(cluster.mount("mount") + "/file", os.O_WRONLY | os.O_CREAT)
        if get_outcome(os.posix_fallocate, descriptor, 0, SIZE) == "ENOSPC":
            return True, "the allocation gave ENOSPC"
        for offset in range(0, SIZE, MIB):
            outcome = get_outcome(os.pwrite, descriptor, b"x" * MIB, offset)
            if outcome != "ok":
                assert outcome == "ENOSPC", outcome
                return False, f"the write at offset={offset} gave ENOSPC"
        return True, "all writes succeeded"


run_main(main)
