"""Trigger: a large write fails, because one of its file's servers is paused until the timeout.

Effect: the other servers have stored their bytes, although the call's count excludes them.

Control: no server is paused.
"""
import os

from cluster_harness import MIB, run_main
from mount_support import IS_CONTROL, MountCluster, read_file, write_file

SIZE = 8 * MIB


def main():
    with MountCluster("--redundancy", "none") as cluster:
        path = cluster.mount("mount") + "/file"
        write_file(path, b"o" * SIZE)
        descriptor = os.open(cluster.mount("writer", "--timeout", "5s") + "/file", os.O_WRONLY)
        server = f"server-{cluster.get_layout('/file')[0]}"
        if not IS_CONTROL:
            cluster.pause(server)
        try:
            count = os.pwrite(descriptor, b"n" * SIZE, 0)
        except OSError:
            count = 0
        cluster.resume(server)
        stored_count = read_file(path)[count:].count(b"n")
        return stored_count == 0, f"{stored_count} bytes were stored past count={count}"


run_main(main)
