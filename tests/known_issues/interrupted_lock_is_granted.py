"""Trigger: a handled SIGINT interrupts a lock call while the metadata service is paused for 3 s.
The program keeps the file open.

Effect: the call fails with EINTR, yet it takes effect later. A failed downgrade lets another mount
in while the program still has its exclusive lock, and a failed acquisition keeps other mounts out.

Control: the call is not made.
"""
import fcntl
import os
import signal
import struct
import sys
import threading
import time

from cluster_harness import Cluster, libc, run_main


def is_lockable(path):
    with open(path) as file:
        try:
            fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return True
        except BlockingIOError:
            return False


def main():
    signal.signal(signal.SIGINT, lambda *_: None)
    with Cluster("--servers", 3) as cluster:
        first, second, results = cluster.mount("first"), cluster.mount("second"), {}
        for name, lock_type in (("downgrade", fcntl.F_RDLCK), ("acquisition", fcntl.F_WRLCK)):
            descriptor = os.open(f"{first}/{name}", os.O_RDWR | os.O_CREAT)
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            if name == "acquisition":
                fcntl.lockf(descriptor, fcntl.LOCK_UN)
            cluster.pause("meta-0")
            resumption = threading.Timer(3, cluster.resume, ["meta-0"])
            resumption.start()
            has_failed = True
            if "--control" not in sys.argv:
                threading.Timer(
                    0.2, signal.pthread_kill, [threading.get_ident(), signal.SIGINT]
                ).start()
                has_failed = (
                    libc.fcntl(
                        descriptor, fcntl.F_SETLK, struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0)
                    )
                    != 0
                )
            resumption.join()
            time.sleep(3)
            results[name] = (
                "right"
                if is_lockable(f"{second}/{name}") == (has_failed == (name == "acquisition"))
                else "failed, but took effect"
            )
        return set(results.values()) == {"right"}, results


run_main(main)
