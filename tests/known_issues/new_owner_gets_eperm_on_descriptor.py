"""The new owner of a file that is open only for writing gets EPERM from fchmod.

Trigger: another mount changes the owner (control: the same mount).
"""
import os

from cluster_harness import run_main
from meta_helpers import IS_CONTROL, UserProcess, get_outcome
from mount_support import MountCluster

UID = 41001


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        descriptor = os.open(first + "/file", os.O_WRONLY | os.O_CREAT)
        os.chown((first if IS_CONTROL else second) + "/file", UID, -1)
        outcome = UserProcess(UID, get_outcome, os.fchmod, descriptor, 0o700).get_result()
        return outcome == "ok", f"fchmod by the owner: {outcome}"


run_main(main)
