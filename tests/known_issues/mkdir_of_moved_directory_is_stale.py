"""Trigger: another mount moves a directory. This host calls mkdir for its new name while it renames
an unrelated file between two other directories.

Effect: the kernel cannot move its entry of the directory, and mkdir gives ESTALE instead of EEXIST.

Control: no unrelated renames.
"""
import os

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, write_file


def main():
    with MountCluster() as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        for name in ("running", "finished", "x", "y"):
            os.mkdir(f"{first}/{name}")
        write_file(first + "/x/file", b"")

        def rename_file_twice():
            os.rename(first + "/x/file", first + "/y/file")
            os.rename(first + "/y/file", first + "/x/file")

        if not IS_CONTROL:
            cluster.run_repeatedly(rename_file_twice)
        for index in range(15):
            os.mkdir(f"{first}/running/{index}")
            os.rename(f"{second}/running/{index}", f"{second}/finished/{index}")
            outcome = get_outcome(os.mkdir, f"{first}/finished/{index}")
            if outcome != "EEXIST":
                break
        assert outcome in ("EEXIST", "ESTALE"), outcome
        return outcome == "EEXIST", f"mkdir at index={index}: {outcome}"


run_main(main)
