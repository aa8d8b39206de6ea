"""After another host has moved a working directory, `..` and getcwd still name its old parent.

Effect: a relative path opens another file than on the host that has made the move.

Control: the same mount moves the directory.
"""
import os
import sys

from cluster_harness import Cluster, run_command, run_main


def main():
    with Cluster("--servers", 4, "--capacity", "1GiB") as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        for name in ("old", "new"):
            os.mkdir(f"{first}/{name}")
            with open(f"{first}/{name}/input", "w") as file:
                file.write(name)
        os.mkdir(first + "/old/run")
        mover = first if "--control" in sys.argv else second
        text = run_command(
            "sh",
            "-c",
            f"cd {first}/old/run && mv -T {mover}/old/run {mover}/new/run && sleep 1 && cat ../input",
        ).stdout
        return text == "new", f"../input is the file of the {text} parent"


run_main(main)
