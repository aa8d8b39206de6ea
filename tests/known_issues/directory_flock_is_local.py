"""Two mounts both get an exclusive flock on one directory.

Trigger: flock(LOCK_EX | LOCK_NB) on a directory, as `flock DIRECTORY COMMAND` does, from two mounts
(control: on a regular file).

Expected: flock locks hold across the cluster. The documents make no exception for directories.
"""
import fcntl
import os

from cluster_harness import Cluster, run_main
from meta_helpers import IS_CONTROL, get_outcome


def main():
    with Cluster("--servers", 3, "--capacity", "256MiB") as cluster:
        mounts = [cluster.mount(name, "--threads", "1") for name in ("first", "second")]
        (os.mknod if IS_CONTROL else os.mkdir)(mounts[0] + "/target")
        descriptors = [os.open(path + "/target", os.O_RDONLY) for path in mounts]
        outcomes = [
            get_outcome(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            for descriptor in descriptors
        ]
        for descriptor in descriptors:
            os.close(descriptor)
        return outcomes.count("ok") <= 1, f"exclusive flock from two mounts: {outcomes}"


run_main(main)
