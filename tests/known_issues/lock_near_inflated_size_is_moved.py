"""Trigger: a mount without ptrace access gets a lock at an absolute offset within 4 GiB of the size
in its inflated inode.

Effect: the mount takes it for an offset from the end, so another mount gets the same lock.

Control: the mount has ptrace access.
"""
import fcntl
import os

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import WITHOUT_PTRACE, MountCluster

OFFSET = 0x7A5F3C0000000000 + 4096  # From kInflationSize.


def main():
    with MountCluster() as cluster:
        outcomes = []
        for name, prefix in (("first", WITHOUT_PTRACE), ("second", ())):
            path = cluster.mount(name, prefix=prefix) + "/file"
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
            operation = fcntl.LOCK_EX | fcntl.LOCK_NB
            outcomes.append(get_outcome(fcntl.lockf, descriptor, operation, 1, OFFSET))
        return outcomes == ["ok", "EAGAIN"], f"outcomes={outcomes}"


run_main(main)
