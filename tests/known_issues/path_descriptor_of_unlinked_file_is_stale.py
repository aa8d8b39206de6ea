"""Before Linux 6.18, an O_PATH descriptor gives ESTALE after its own mount has unlinked the file.

Control: the descriptor is opened with O_RDONLY.
"""
import os

from cluster_harness import run_main
from meta_helpers import IS_CONTROL, get_outcome, wait_until
from mount_support import MountCluster, write_file


def main():
    with MountCluster() as cluster:
        path = cluster.mount("mount") + "/file"
        write_file(path, b"data")
        descriptor = os.open(path, os.O_RDONLY if IS_CONTROL else os.O_PATH)
        os.unlink(path)
        has_failed = wait_until(lambda: get_outcome(os.fstat, descriptor) != "ok", 3)
        return not has_failed, f"fstat: {get_outcome(os.fstat, descriptor)}"


run_main(main)
