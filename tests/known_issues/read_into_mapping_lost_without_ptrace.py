"""Trigger: the mount lacks ptrace access. A read into a shared mapping waits for a paused server.

Effect: the mount drops the mapping's pages meanwhile. The read and msync succeed, but the mapped
file keeps its old bytes.

Control: the mount has ptrace access.
"""
import mmap
import os
import threading

from cluster_harness import run_main
from mount_support import PAGE_SIZE, WITHOUT_PTRACE, MountCluster, read_file, write_file


def main():
    with MountCluster("--failover", "off") as cluster:
        directory = cluster.mount("mount", prefix=WITHOUT_PTRACE)
        expected = b"n" * PAGE_SIZE
        write_file(directory + "/source", expected)
        write_file(directory + "/target", b"o" * PAGE_SIZE)
        source = os.open(directory + "/source", os.O_RDONLY)
        mapping = mmap.mmap(os.open(directory + "/target", os.O_RDWR), PAGE_SIZE)
        assert mapping[:1] == b"o"
        server = f"server-{cluster.get_layout('/source')[0]}"
        cluster.pause(server)
        threading.Timer(2, cluster.resume, [server]).start()
        assert os.readv(source, [mapping]) == PAGE_SIZE
        mapping.flush()
        actual = read_file(directory + "/target")
        return actual == expected, f"{actual.count(b'n')} of {PAGE_SIZE} bytes were stored"


run_main(main)
