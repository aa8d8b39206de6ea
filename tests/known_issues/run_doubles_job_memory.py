"""The preload library copies a whole large pwrite into memory that is charged to the job.

Control: --no-preload.
"""
import sys

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster

PROGRAM = """
import os, sys
os.pwrite(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"x" * (100 << 20), 0)
print(open("/proc/self/status").read().split("RssShmem:")[1].split()[0])
"""


def main():
    with MountCluster() as cluster:
        options = ["--no-preload"] if IS_CONTROL else []
        command = (sys.executable, "-c", PROGRAM, cluster.mount("mount") + "/file")
        size_mib = int(cluster.run("run", *options, "--", *command).stdout) >> 10
        return size_mib < 50, f"a pwrite of 100 MiB left {size_mib} MiB of shared memory"


run_main(main)
