"""Trigger: the mount is in its own PID namespace. A write waits 3 s for a paused server, and a
SIGALRM with an SA_RESTART handler arrives.

Effect: the write fails with EINTR, although only SIGINT, SIGTERM, SIGHUP and SIGQUIT may interrupt
it.

Control: the mount shares the PID namespace.
"""
import ctypes as C
import os
import signal
import sys
import threading

from cluster_harness import Cluster, format_result, libc, run_main


def main():
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, False)
    with Cluster("--servers", 1) as cluster:
        prefix = () if "--control" in sys.argv else ("unshare", "--pid", "--fork", "--kill-child")
        descriptor = os.open(
            cluster.mount("mount", prefix=prefix) + "/file", os.O_RDWR | os.O_CREAT
        )
        cluster.pause("server-0")
        resumption = threading.Timer(3, cluster.resume, ["server-0"])
        resumption.start()
        signal.alarm(1)
        result = libc.write(descriptor, b"data", 4)
        error = C.get_errno()
        resumption.join()
        return result == 4, f"write returned {format_result(result if result >= 0 else -error)}"


run_main(main)
