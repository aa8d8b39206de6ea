"""A mount that is paused for 15 s loses the data of its open, unlinked files.

Trigger: a process writes an unlinked scratch file, as tmpfile() and Fortran's STATUS='SCRATCH' do.
Its mount gets SIGSTOP for 15 s (control: 3 s), and then continues.

Expected: such a file stays usable until its last close, and is deleted only when the mount closes
it or dies.
"""
import errno
import os
import signal
import time

from cluster_harness import MIB, Cluster, run_main
from meta_helpers import IS_CONTROL

PAUSE_SECONDS = 3 if IS_CONTROL else 15


def main():
    with Cluster("--servers", 3, "--capacity", "256MiB") as cluster:
        path, data = cluster.mount("mount", "--threads", "1") + "/scratch", os.urandom(MIB)
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        os.unlink(path)
        os.pwrite(descriptor, data, 0)
        mount_process = cluster.mounts[0][1]
        mount_process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        mount_process.send_signal(signal.SIGCONT)
        time.sleep(2)
        try:
            is_intact = os.pread(descriptor, MIB, 0) == data
        except OSError as error:
            return (
                False,
                f"after a pause of {PAUSE_SECONDS} s, a read gives {errno.errorcode[error.errno]}",
            )
        return is_intact, f"after a pause of {PAUSE_SECONDS} s, is_intact={is_intact}"


run_main(main)
