"""Trigger: a mount has buffered an overwrite of a file's start. Another mount appends to the file,
and the home server restarts before the first mount sends the write.

Effect: close gives EIO, although the ranges do not overlap.

Control: the append precedes the write.
"""
import errno
import multiprocessing
import os
import signal
import sys

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, write_file


def append_record(path):
    with open(path, "ab") as file:
        file.write(b"record")


def write_header(path, mount_pid):
    """Runs in a child, since each new process would wait for the paused mount to close the file."""
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"HEADER", 0)
    for pid in (mount_pid, os.getpid()):
        os.kill(pid, signal.SIGSTOP)
    try:
        os.close(descriptor)
    except OSError as error:
        sys.exit(error.errno)


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("first", "--write-behind"), cluster.mount("second")
        write_file(f"{second}/file", b"header")
        home = f"server-{cluster.get_layout('/file')[0]}"
        mount_pid = dict(cluster.mounts)[first].pid
        if IS_CONTROL:
            append_record(f"{second}/file")
        writer = multiprocessing.Process(target=write_header, args=(f"{first}/file", mount_pid))
        writer.start()
        try:
            os.waitpid(writer.pid, os.WUNTRACED)
            if not IS_CONTROL:
                append_record(f"{second}/file")
            cluster.kill(home)
            cluster.start(home)
        finally:
            for pid in (mount_pid, writer.pid):
                os.kill(pid, signal.SIGCONT)
        writer.join()
        if writer.exitcode not in (0, errno.EIO):
            raise RuntimeError(f"the writer has exit_status={writer.exitcode}")
        return writer.exitcode == 0, f"close gave errno={writer.exitcode}"


run_main(main)
