"""Trigger: the mount has its own PID namespace, and a user with CAP_DAC_READ_SEARCH (a backup
service) reads another user's file, whose mode was changed once.

Effect: the kernel permits the open, and the mount refuses it with EACCES.

Control: one PID namespace.
"""
import os
import sys

from cluster_harness import Cluster, run_command, run_main


def main():
    with Cluster("--servers", 3) as cluster:
        os.chmod(cluster.root, 0o755)
        path = (
            cluster.mount(
                "first",
                prefix=[]
                if "--control" in sys.argv
                else ["unshare", "--pid", "--fork", "--kill-child"],
            )
            + "/file"
        )
        with open(path, "w") as file:
            file.write("data")
        os.chmod(path, 0o600)
        result = run_command(
            "setpriv",
            "--reuid=1234",
            "--regid=1234",
            "--clear-groups",
            "--inh-caps=+dac_read_search",
            "--ambient-caps=+dac_read_search",
            "cat",
            path,
            check=False,
        )
        return result.stdout == "data", f"cat printed {result.stdout + result.stderr!r}"


run_main(main)
