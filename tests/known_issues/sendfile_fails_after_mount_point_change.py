"""Trigger: a file is open for writing and mapped, but idle. The directory above the mount point is
renamed.

Effect: sendfile from the file fails with EIO, while pread works.

--control leaves the rename out.
"""
import errno
import mmap
import os
import sys
import time

from cluster_harness import Cluster, run_main


def main():
    with Cluster("--servers", 3) as cluster:
        for directory in (cluster.root, f"{cluster.directory}/logs"):
            os.mkdir(f"{directory}/old")
        mount = cluster.mount("old/mount", "--threads", "2")
        file, copy, results = (
            os.open(f"{mount}/file", os.O_RDWR | os.O_CREAT),
            os.memfd_create("copy"),
            [],
        )
        os.write(file, b"text")
        with mmap.mmap(file, 4):
            parent = f"{cluster.root}/" + ("old" if "--control" in sys.argv else "new")
            os.rename(f"{cluster.root}/old", parent)
            for _ in range(3):
                time.sleep(1)
                try:
                    results.append(os.sendfile(copy, file, 0, 4096))
                except OSError as error:
                    results.append(errno.errorcode[error.errno])
            os.rename(parent, f"{cluster.root}/old")
        return results == [4] * 3, f"sendfile results={results}, pread={os.pread(file, 4096, 0)}"


run_main(main)
