"""Shared code of the mount tests: a cluster that aborts its FUSE connections at exit, and child
processes.
"""
import os
import signal
import sys
import time

from cluster_harness import Cluster, libc

IS_CONTROL = "--control" in sys.argv[2:]
PAGE_SIZE = 4096
KERNEL_VERSION = [int(part) for part in os.uname().release.split(".")[:2]]
HAS_SHARED_MAPPINGS = KERNEL_VERSION >= [6, 9] and os.geteuid() == 0
# A prefix for the mount's command. The control keeps its ptrace access.
WITHOUT_PTRACE = () if IS_CONTROL else ("setpriv", "--bounding-set", "-sys_ptrace")


class MountCluster(Cluster):
    def __init__(self, *options):
        super().__init__(
            *(() if "--servers" in options else ("--servers", 3)), "--capacity", "512MiB", *options
        )
        self.child_pids = []

    def mount(self, name, *options, **keywords):
        return super().mount(name, "--threads", "2", *options, **keywords)

    def pause_mount(self, path):
        """Returns once all threads of the mount have stopped."""
        process = dict(self.mounts)[path]
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)

    def resume_mount(self, path):
        dict(self.mounts)[path].send_signal(signal.SIGCONT)

    def run_repeatedly(self, function):
        """Calls `function` in a child process until it raises or the cluster stops."""
        pid = os.fork()
        if pid == 0:
            try:
                while True:
                    function()
            finally:
                os._exit(1)
        self.child_pids.append(pid)

    def __exit__(self, *arguments):
        for pid in self.child_pids:
            os.kill(pid, signal.SIGKILL)
        # MNT_FORCE aborts the connection, which ends the waits that resist SIGKILL.
        for path, _ in self.mounts:
            libc.umount2(path.encode(), 1)
        super().__exit__(*arguments)


def read_file(path):
    with open(path, "rb") as file:
        return file.read()


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(data)


def wait_until(predicate, timeout=30):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            raise TimeoutError(f"the condition was not met within timeout={timeout} s")
        time.sleep(0.002)
