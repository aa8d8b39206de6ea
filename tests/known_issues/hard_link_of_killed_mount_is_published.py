"""Trigger: another host links a file into a directory while a mount has buffered writes to it
(control: before its first write). That mount is then killed with a buffered write.

Effect: the rename of the directory succeeds, although the file lacks that write.
"""
import os

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, read_file


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        writer, renamer = cluster.mount("writer", "--write-behind"), cluster.mount("renamer")
        os.mkdir(renamer + "/next")
        descriptor = os.open(writer + "/file", os.O_WRONLY | os.O_CREAT)
        if IS_CONTROL:
            os.link(renamer + "/file", renamer + "/next/file")
        os.write(descriptor, b"first")
        if not IS_CONTROL:
            os.link(renamer + "/file", renamer + "/next/file")
        os.write(descriptor, b"second")  # It stays buffered for 100 ms.
        dict(cluster.mounts)[writer].kill()
        if get_outcome(os.rename, renamer + "/next", renamer + "/current") != "ok":
            return True, "the rename was refused"
        data = read_file(renamer + "/current/file")
        return data == b"firstsecond", f"the file has {data!r}"


run_main(main)
