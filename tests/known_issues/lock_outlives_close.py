"""Trigger: a process closes a file with a flock, and its mount is paused at once.

Effect: close has returned before the release, so another mount still refuses the lock.

Control: the mount runs.
"""
import fcntl
import os
import signal

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster

ROUND_COUNT = 100


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        mount_pid = cluster.mounts[0][1].pid
        for index in range(ROUND_COUNT):
            holder, waiter = (
                os.open(f"{path}/{index}", os.O_RDONLY | os.O_CREAT) for path in (first, second)
            )
            fcntl.flock(holder, fcntl.LOCK_EX)
            os.close(holder)
            os.kill(mount_pid, 0 if IS_CONTROL else signal.SIGSTOP)
            try:
                fcntl.flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False, f"the lock was refused after the close of round {index}"
            finally:
                os.kill(mount_pid, signal.SIGCONT)
        return True, f"{ROUND_COUNT} locks were granted"


run_main(main)
