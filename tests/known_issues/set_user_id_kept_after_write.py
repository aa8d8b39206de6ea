"""An unprivileged buffered write leaves the set-user-ID bit of root's file in place.

Trigger: a user has a file open for writing on a mount with write-behind. Root sets mode 04755
through another mount (control: through the same mount). Two seconds later the user overwrites the
file.

Expected: every mount sees a new mode at once, and a write by a process without CAP_FSETID clears
the set-user-ID bit, as on a local file system.
"""
import os
import stat
import time

from cluster_harness import Cluster, run_main
from meta_helpers import IS_CONTROL, UserProcess, get_outcome, write_file

UID = 41001


def write_later(path, ready_descriptor, start_descriptor):
    descriptor = os.open(path, os.O_WRONLY)
    os.write(ready_descriptor, b"1")
    os.read(start_descriptor, 1)
    return get_outcome(os.pwrite, descriptor, b"replaced", 0)


def main():
    with Cluster("--servers", 3, "--capacity", "256MiB") as cluster:
        os.chmod(cluster.root, 0o755)
        first, second = cluster.mount("first", "--threads", "1"), cluster.mount(
            "second", "--threads", "1", "--write-behind"
        )
        write_file(first + "/program", b"original")
        os.chmod(first + "/program", 0o666)
        ready_pipe, start_pipe = os.pipe(), os.pipe()
        user = UserProcess(UID, write_later, second + "/program", ready_pipe[1], start_pipe[0])
        os.read(ready_pipe[0], 1)
        os.chmod((second if IS_CONTROL else first) + "/program", 0o4755)
        time.sleep(2)
        os.write(start_pipe[1], b"1")
        outcome = user.get_result()
        mode = stat.S_IMODE(os.stat(first + "/program").st_mode)
        return (
            outcome != "ok" or not mode & stat.S_ISUID,
            f"write by uid {UID}: {outcome}; expected mode 0755, got {mode:04o}",
        )


run_main(main)
