"""Trigger: another mount moves a working directory within a tree that this mount's process may not
search. Here it lacks the capabilities for that, like a mount of another user than root.

Effect: `..` stays the old parent.

Control: the tree has mode 0755.
"""
import os
import time

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, read_file, write_file

OWNER_ID = 41001
WITHOUT_SEARCH_ACCESS = ("setpriv", "--bounding-set", "-dac_override,-dac_read_search")


def main():
    with MountCluster() as cluster:
        first = cluster.mount("first", prefix=WITHOUT_SEARCH_ACCESS) + "/tree"
        second = cluster.mount("second") + "/tree"
        for path in ("old/job", "new"):
            os.makedirs(f"{second}/{path}")
        for name in ("old", "new"):
            write_file(f"{second}/{name}/input", name.encode())
        os.chown(second, OWNER_ID, OWNER_ID)
        os.chmod(second, 0o755 if IS_CONTROL else 0o700)
        os.chdir(f"{first}/old/job")
        try:
            os.rename(f"{second}/old/job", f"{second}/new/job")
            time.sleep(0.3)
            parent = read_file("../input").decode()
        finally:
            os.chdir("/")
        return parent == "new", f"../input is the file of the {parent} parent"


run_main(main)
