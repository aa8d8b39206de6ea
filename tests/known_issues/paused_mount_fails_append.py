"""Trigger: a mount is paused during an append, for longer than a lease, and another host appends.

Effect: the append gives EIO, since the other record may have replaced a part of it.

Control: the pauses are shorter than a lease.
"""
import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import KIB, run_main
from mount_support import IS_CONTROL, MountCluster

FILE_COUNT = 8
RECORD = bytes(256 * KIB)


def append_records(path, end_time):
    """Appends at least one record, and returns the errno of the first failure, or 0."""
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    try:
        while os.write(descriptor, RECORD) and time.monotonic() < end_time:
            pass
    except OSError as error:
        return error.errno
    finally:
        os.close(descriptor)
    return 0


def main():
    with MountCluster("--lease-duration", "3s") as cluster, ThreadPoolExecutor(FILE_COUNT) as pool:
        first, second = cluster.mount("first"), cluster.mount("second")
        mount_pid = dict(cluster.mounts)[first].pid
        for round_index in range(5):
            names = [f"file-{round_index}-{index}" for index in range(FILE_COUNT)]
            end_time = time.monotonic() + 0.6
            appends = [pool.submit(append_records, f"{first}/{name}", end_time) for name in names]
            time.sleep(0.3)
            os.kill(mount_pid, signal.SIGSTOP)
            try:
                if IS_CONTROL:
                    time.sleep(0.5)
                    os.kill(mount_pid, signal.SIGCONT)
                for name in names:
                    append_records(f"{second}/{name}", 0)
            finally:
                os.kill(mount_pid, signal.SIGCONT)
            codes = {append.result() for append in appends}
            if codes - {0, errno.EIO}:
                raise RuntimeError(f"the appends gave errno values={codes}")
            if errno.EIO in codes:
                return False, f"an append gave EIO in round={round_index}"
            for name in names:
                os.unlink(f"{second}/{name}")
        return True, "no append failed"


run_main(main)
