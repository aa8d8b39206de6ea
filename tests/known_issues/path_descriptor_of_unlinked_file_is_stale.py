"""An O_PATH descriptor gives ESTALE after its own mount has removed the file with
`stripeflow rm -r`, and before Linux 6.18 also with `unlink`.

Control: the descriptors are opened with O_RDONLY.
"""
import os

from cluster_harness import run_main
from meta_helpers import IS_CONTROL, get_outcome, wait_until
from mount_support import KERNEL_VERSION, MountCluster, write_file

FILE_COUNT = 10  # `rm -r` removes the first files of a directory through the kernel.


def main():
    with MountCluster() as cluster:
        directory = cluster.mount("mount") + "/directory"
        os.mkdir(directory)
        paths = [f"{directory}/{index}" for index in range(FILE_COUNT)]
        for path in paths:
            write_file(path, b"data")
        descriptors = [os.open(path, os.O_RDONLY if IS_CONTROL else os.O_PATH) for path in paths]
        if KERNEL_VERSION < [6, 18]:
            os.unlink(paths[0])
        else:
            cluster.run("rm", "-r", directory)

        def get_outcomes():
            return {get_outcome(os.fstat, descriptor) for descriptor in descriptors}

        has_failed = wait_until(lambda: "ESTALE" in get_outcomes(), 3)
        return not has_failed, f"fstat: {sorted(get_outcomes())}"


run_main(main)
