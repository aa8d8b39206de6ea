"""Each unlock makes every waiter send a request, so N waiters cost N * N requests.

Control: the 40 processes take the lock one after another.
"""
import fcntl
import os
import re

from cluster_harness import run_command, run_main
from meta_helpers import IS_CONTROL, UserProcess
from mount_support import MountCluster, read_file, write_file

PROCESS_COUNT = 40


def write_under_lock(path):
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"data")
    fcntl.lockf(descriptor, fcntl.LOCK_UN)


def main():
    with MountCluster() as cluster:
        paths = [cluster.mount(name) + "/file" for name in ("first", "second")]
        write_file(paths[0], b"")
        processes = (UserProcess(0, write_under_lock, paths[i % 2]) for i in range(PROCESS_COUNT))
        for process in processes if IS_CONTROL else list(processes):
            process.get_result()
        log = read_file(cluster.directory + "/logs/meta-0.log").decode()
        url = re.search(r"metrics on (\S+)", log)[1]
        metrics = run_command("curl", "--silent", "--noproxy", "*", url).stdout
        count = int(re.search(r'seconds_count\{call="set_lock"\} (\d+)', metrics)[1])
        return count <= 5 * PROCESS_COUNT, f"{PROCESS_COUNT} locks took {count} requests"


run_main(main)
