"""Trigger: a program ignores the EINTR of a pread, prints a result from the unfilled buffer, and
reads the same range in its next step.

Effect: `run` exits with 0.

Control: the next step reads another range.
"""
import sys

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster

PROGRAM = """
import ctypes, os, signal, subprocess, sys, time
server_pid = int(sys.argv[2])
signal.signal(signal.SIGTERM, lambda *_: os.kill(server_pid, signal.SIGCONT))
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"datadata")
os.kill(server_pid, signal.SIGSTOP)
time.sleep(0.5)
sender = subprocess.Popen("until grep -q request_wait /proc/$PPID/wchan; do sleep 0.05; done; "
                          "kill $PPID", shell=True)
for offset in (0, 4 if sys.argv[3] == "True" else 0):
    buffer = ctypes.create_string_buffer(4)
    ctypes.CDLL(None).pread(descriptor, buffer, 4, ctypes.c_long(offset))
    print(buffer.value == b"data")
sender.wait()
"""


def main():
    with MountCluster("--servers", 1, "--redundancy", "none") as cluster:
        path = cluster.mount("mount") + "/file"
        arguments = (PROGRAM, path, cluster.pids["server-0"], IS_CONTROL)
        job = cluster.run("run", "--", sys.executable, "-c", *arguments, check=False)
        assert job.returncode in (0, 74) and job.stdout.split() == ["False", "True"], job
        return job.returncode == 74, f"exit_status={job.returncode}"


run_main(main)
