"""A libaio write at an explicit offset gets ESTALE.

Trigger: under `run` with a file size limit, it follows a pwrite (control: without a limit).
"""
import os
import sys

from cluster_harness import EXECUTABLE, format_result, run_main
from mount_support import IS_CONTROL, MountCluster

PROGRAM = """
import os, sys
from kernel_calls import AioContext
descriptor, context = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT | os.O_DIRECT), AioContext()
os.pwrite(descriptor, bytes(1 << 20), 0)
context.submit_write(descriptor, bytes(4096), 0)
print(*context.wait_for_results())
"""


def main():
    with MountCluster() as cluster:
        path = os.path.join(cluster.mount("mount", "--async-io"), "file")
        limit = () if IS_CONTROL else ("prlimit", f"--fsize={1 << 40}")
        command = (*limit, sys.executable, "-B", "-c", PROGRAM, EXECUTABLE, path)
        result = int(cluster.run("run", "--", *command, check=False).stdout)
        return result > 0, f"the overwrite returned {format_result(result)}"


run_main(main)
