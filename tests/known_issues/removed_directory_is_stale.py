"""Trigger: a process removes its own working directory, on one mount. No fault.

Effect: chdir("..") and stat(".") fail with ESTALE; on a local file system both work.

Control: the directory stays.
"""
import errno
import os
import sys
import time

from cluster_harness import Cluster, run_main


def main():
    with Cluster("--servers", 1) as cluster:
        path, errors = cluster.mount("mount") + "/directory", []
        os.mkdir(path)
        os.chdir(path)
        if "--control" not in sys.argv:
            os.rmdir(path)
        time.sleep(0.2)
        for function, argument in ((os.stat, "."), (os.chdir, "..")):
            try:
                function(argument)
            except OSError as error:
                errors.append(f"{function.__name__}: {errno.errorcode[error.errno]}")
        os.chdir("/")
        return not errors, errors


run_main(main)
