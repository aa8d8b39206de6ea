"""A server stops at its next log message while its standard error is a full pipe.

Control: the pipe has room.
"""
import fcntl
import os
import signal
import subprocess

from cluster_harness import EXECUTABLE, Cluster, run_main
from meta_helpers import IS_CONTROL


def main():
    with Cluster("--servers", 2, "--capacity", "128MiB") as cluster:
        cluster.kill("server-0", signal.SIGTERM)
        _, write_end = os.pipe()
        if not IS_CONTROL:
            os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
        command = [EXECUTABLE, "server", "--config", cluster.directory + "/server-0.toml"]
        cluster.children.append(subprocess.Popen(command, stderr=write_end))
        is_healthy = cluster.wait_until_healthy(8)
        return is_healthy, f"is_healthy={is_healthy}"


run_main(main)
