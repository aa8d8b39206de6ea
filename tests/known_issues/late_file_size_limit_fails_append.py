"""Trigger: a process opens a file, sets a file size limit of 1 GiB, and appends with RWF_APPEND.

Effect: the kernel compares the inflated size with the limit, and refuses the call with EFBIG.

Control: the limit precedes the open.
"""
import errno
import os
import resource

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster


def set_limit():
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))


def main():
    with MountCluster() as cluster:
        path = cluster.mount("mount") + "/file"
        if IS_CONTROL:
            set_limit()
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"header")
        set_limit()
        try:
            size = os.pwritev(descriptor, [b"record"], 0, os.RWF_APPEND)
        except OSError as error:
            if error.errno != errno.EFBIG:
                raise
            return False, "the append failed with EFBIG"
        assert size == len(b"record")
        return True, "the append succeeded"


run_main(main)
