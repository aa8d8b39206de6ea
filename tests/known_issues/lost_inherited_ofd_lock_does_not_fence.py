"""A lost open file description lock does not fence a process that has inherited it.

Trigger: a child inherits a descriptor with an F_OFD_SETLK write lock, and opens the file itself.
Its mount is paused for longer than a lease, and another host takes the lock and writes.

Effect: the child's write succeeds and replaces the data of the next holder.

Control: the lock is an exclusive flock.
"""
import fcntl
import os
import signal
import struct
import subprocess
import sys
import time

from cluster_harness import Cluster, run_main

WRITER = """import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY); print(flush=True); input()
try: os.write(descriptor, b'old'); print('succeeded')
except OSError as error: print(error)"""


def lock_file(descriptor):
    if "--control" in sys.argv:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    else:
        fcntl.fcntl(
            descriptor,
            fcntl.F_OFD_SETLKW,
            struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0),
        )


def main():
    with Cluster("--servers", 3, "--lease-duration", "3s") as cluster:
        path, other_path = (
            cluster.mount(name, "--threads", "1") + "/file" for name in ("first", "second")
        )
        descriptor = os.open(other_path, os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"...")
        inherited_descriptor = os.open(path, os.O_RDWR)
        lock_file(inherited_descriptor)
        holder = subprocess.Popen(
            [sys.executable, "-c", WRITER, path],
            pass_fds=[inherited_descriptor],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        cluster.children.append(holder)
        holder.stdout.readline()
        os.close(inherited_descriptor)
        mount_process = cluster.mounts[0][1]
        mount_process.send_signal(signal.SIGSTOP)
        lock_file(descriptor)
        os.pwrite(descriptor, b"new", 0)
        mount_process.send_signal(signal.SIGCONT)
        time.sleep(1)
        result = holder.communicate("\n", timeout=30)[0].strip()
        data = os.pread(descriptor, 3, 0)
        return data == b"new", f"write under the lost lock: {result}; the next holder reads {data}"


run_main(main)
