"""Trigger: a job ignores the EFBIG of a raw write system call past its file size limit.

Effect: `run` exits with 0, because the kernel refuses the call without a request to the mount.

Control: the job calls the C library's write.
"""
import sys

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster

PROGRAM = """
import ctypes, os, platform, resource, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"first")
resource.setrlimit(resource.RLIMIT_FSIZE, (5, 5))
libc = ctypes.CDLL(None)
if sys.argv[2] == "True":
    assert libc.write(descriptor, b"second", 6) == -1
else:
    number = {"x86_64": 1, "aarch64": 64}[platform.machine()]
    assert libc.syscall(number, descriptor, b"second", 6) == -1
"""


def main():
    with MountCluster() as cluster:
        path = cluster.mount("mount") + "/file"
        job = cluster.run("run", "--", sys.executable, "-c", PROGRAM, path, IS_CONTROL, check=False)
        assert job.returncode in (0, 74), job.stderr
        return job.returncode == 74, f"exit_status={job.returncode}"


run_main(main)
