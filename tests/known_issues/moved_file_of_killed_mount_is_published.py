"""Trigger: another host moves a file's directory into a second one while a mount has buffered writes
to it (control: it is created there). That mount is then killed with a buffered write.

Effect: the rename of the second directory succeeds, although the file lacks that write.
"""
import os

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, read_file


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        writer, renamer = cluster.mount("writer", "--write-behind"), cluster.mount("renamer")
        os.mkdir(renamer + "/next")
        name = "/next/rank" if IS_CONTROL else "/rank"
        os.mkdir(renamer + name)
        descriptor = os.open(writer + name + "/file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"first")
        os.rename(renamer + name, renamer + "/next/rank")
        os.write(descriptor, b"second")  # It stays buffered for 100 ms.
        dict(cluster.mounts)[writer].kill()
        if get_outcome(os.rename, renamer + "/next", renamer + "/current") != "ok":
            return True, "the rename was refused"
        data = read_file(renamer + "/current/rank/file")
        return data == b"firstsecond", f"the file has {data!r}"


run_main(main)
