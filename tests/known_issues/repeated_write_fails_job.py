"""Trigger: a handled SIGTERM interrupts a write at the file offset while its server is paused. The
program repeats the write with success.

Effect: `run` exits with 74.

Control: the write has an explicit offset.
"""
import sys

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, read_file

PROGRAM = """
import os, signal, subprocess, sys, time
server_pid = int(sys.argv[2])
signal.signal(signal.SIGTERM, lambda *_: os.kill(server_pid, signal.SIGCONT))
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.kill(server_pid, signal.SIGSTOP)
time.sleep(0.2)
sender = subprocess.Popen(f"sleep 0.5; kill {os.getpid()}", shell=True)
os.pwrite(descriptor, b"data", 0) if sys.argv[3] == "True" else os.write(descriptor, b"data")
sender.wait()
"""


def main():
    with MountCluster("--servers", 1, "--redundancy", "none") as cluster:
        path = cluster.mount("mount") + "/file"
        arguments = (PROGRAM, path, cluster.pids["server-0"], IS_CONTROL)
        job = cluster.run("run", "--", sys.executable, "-c", *arguments, check=False)
        assert job.returncode in (0, 74) and read_file(path) == b"data", job.stderr
        return job.returncode == 0, f"exit_status={job.returncode}"


run_main(main)
