"""A listing omits files after `seekdir` to the position that `telldir` gave before the first entry.

The mount takes that offset for a rewind, so later positions count from the start of a new listing.
`--control` does not visit the first position again.
"""
import ctypes as C
import os
import sys

from cluster_harness import Cluster, libc, run_main


def main():
    libc.opendir.restype = libc.readdir.restype = C.c_void_p
    libc.telldir.restype = C.c_long
    with Cluster("--servers", 3, "--capacity", "256MiB") as cluster:
        mount = cluster.mount("mount")
        for index in range(100):
            open(f"{mount}/file-{index:03}", "w").close()
        directory = C.c_void_p(libc.opendir(mount.encode()))

        def read_name():
            entry = libc.readdir(directory)
            return C.string_at(entry + 19).decode() if entry else None

        start_position = libc.telldir(directory)
        for name in [read_name() for _ in range(52)]:
            if name.startswith("file-"):
                os.unlink(f"{mount}/{name}")
        middle_position = libc.telldir(directory)
        if "--control" not in sys.argv:
            libc.seekdir(directory, C.c_long(start_position))
            read_name()
        libc.seekdir(directory, C.c_long(middle_position))
        listed_count = len(list(iter(read_name, None)))
        return listed_count == 50, f"listed_count={listed_count}, expected 50"


run_main(main)
