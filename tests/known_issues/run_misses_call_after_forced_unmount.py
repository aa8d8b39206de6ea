"""Trigger: `umount -f` aborts a mount while a job has only its working directory there. The job then
ignores the failure of a rename.

Effect: `run` exits with 0, because the mount takes the abort for an ordinary unmount.

Control: the job also has a file open.
"""
import os
import subprocess

from cluster_harness import EXECUTABLE, run_main
from mount_support import IS_CONTROL, MountCluster

JOB_SCRIPT = """
cd "$0" && mkdir output || exit 1
umount -f "$0"
! mv output checkpoint
"""


def main():
    with MountCluster("--servers", 1) as cluster:
        script = ('exec 3> "$0/file"' if IS_CONTROL else "") + JOB_SCRIPT
        command = [EXECUTABLE, "run", "--", "sh", "-c", script, cluster.mount("mount")]
        exit_status = subprocess.run(command, env=cluster.environment).returncode
        assert exit_status in (0, os.EX_IOERR), exit_status
        return exit_status != 0, f"exit_status={exit_status}"


run_main(main)
