"""Trigger: two mounts rename the directory N/queued to N/N.

Effect: both calls succeed, because the mount cannot tell which lookup of N is the last one.

Control: the target is N/claimed.
"""
import os

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster
from rename_race import race_renames


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")

        def prepare_race(index):
            os.makedirs(f"{first}/{index}/queued")
            return f"{index}/queued", f"{index}/{'claimed' if IS_CONTROL else index}"

        return race_renames(first, second, prepare_race)


run_main(main)
