"""Trigger: a mount in its own PID namespace is killed while a file is open. A job of the same user,
which uses no mount, has been running since before that open.

Effect: the job exits with 74, because the mount cannot tell whose process has opened the file.

Control: the mount shares the PID namespace.
"""
import os
import subprocess
import sys

from cluster_harness import EXECUTABLE, Cluster, run_main


def main():
    with Cluster("--servers", 1) as cluster:
        prefix = () if "--control" in sys.argv else ("unshare", "--pid", "--fork", "--kill-child")
        directory = cluster.mount("mount", prefix=prefix)
        job = subprocess.Popen(
            [EXECUTABLE, "run", "--", "sh", "-c", "echo started; cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        cluster.children.append(job)
        job.stdout.readline()
        os.open(directory + "/file", os.O_RDWR | os.O_CREAT)
        cluster.mounts[-1][1].kill()
        try:
            while True:
                os.statvfs(directory)
        except OSError:
            job.communicate(timeout=60)
        return job.returncode == 0, f"exit_status={job.returncode}"


run_main(main)
