"""Trigger: another mount moves a process's working directory to another parent, and this mount
tries to move it back.

Effect: the rename waits 1 s and gives ESTALE. A late invalidation of the name then makes getcwd
fail with ENOENT.

--control moves it back on the other mount.
"""
import errno
import os
import sys
import time

from cluster_harness import Cluster, run_main


def main():
    with Cluster("--servers", 3) as cluster:
        first, second = (cluster.mount(name, "--threads", "2") for name in ("first", "second"))
        os.makedirs(f"{first}/running/job")
        os.mkdir(f"{first}/held")
        os.chdir(f"{first}/running/job")
        os.rename(f"{second}/running/job", f"{second}/held/job")
        mount, errors = second if "--control" in sys.argv else first, {}
        try:
            os.rename(f"{mount}/held/job", f"{mount}/running/job")
        except OSError as error:
            errors["rename"] = errno.errorcode[error.errno]
        time.sleep(0.2)
        try:
            os.getcwd()
        except OSError as error:
            errors["getcwd"] = errno.errorcode[error.errno]
        os.chdir("/")
        return not errors, f"errors={errors}"


run_main(main)
