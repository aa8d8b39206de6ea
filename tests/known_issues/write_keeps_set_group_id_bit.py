"""A write by a user outside the file's group keeps its set-group-ID bit.

Trigger: the file is not executable by its group (control: it is).
"""
import os
import stat

from cluster_harness import run_main
from meta_helpers import IS_CONTROL, UserProcess
from mount_support import MountCluster


def main():
    with MountCluster() as cluster:
        path = cluster.mount("mount") + "/file"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.fchmod(descriptor, 0o2676 if IS_CONTROL else 0o2666)
        UserProcess(41001, os.write, descriptor, b"data").get_result()
        mode = os.stat(path).st_mode
        return not mode & stat.S_ISGID, f"mode={mode:o}"


run_main(main)
