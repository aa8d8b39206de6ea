"""One user's truncates fill etcd, so that another user's create gets ENOSPC. Needs root.

The user first adds symbolic links until it is refused. Its truncates count for no user's share.
`--control` changes times instead of truncating.
"""
import os
import subprocess
import sys
import time

from cluster_harness import Cluster, run_main


def start_as_user(uid, code, *arguments):
    return subprocess.Popen(
        ["/usr/bin/python3", "-c", "import os, sys, time\n" + code, *arguments],
        user=uid,
        stderr=subprocess.PIPE,
        text=True,
    )


def main():
    with Cluster("--servers", 3, "--capacity", "256MiB") as cluster:
        cluster.kill("meta-0")
        cluster.kill("etcd-0")
        with open(cluster.directory + "/etcd-0.toml", "a") as config:
            config.write('quota = "32MiB"\n')
        cluster.start("etcd-0")
        cluster.start("meta-0")
        cluster.wait_until_healthy()
        mount = cluster.mount("mount")
        os.chmod(mount, 0o1777)
        os.chmod(cluster.root, 0o755)
        fill = "for index in range(9999): os.symlink('x' * 4000, f'{sys.argv[1]}-{index}')"
        call = (
            "os.utime(sys.argv[1])"
            if "--control" in sys.argv
            else "os.truncate(sys.argv[1], time.time_ns() % 9973)"
        )
        repeat = f"deadline = time.monotonic() + 45\nwhile time.monotonic() < deadline: {call}"
        for code in (
            "open(sys.argv[1], 'w')",
            fill,
            "time.sleep(6)",
            fill.replace("-{", "+{"),
            repeat,
        ):
            for process in [
                start_as_user(60001, code, f"{mount}/file-{index}") for index in range(8)
            ]:
                process.communicate(timeout=70)
        time.sleep(7)  # A compaction removes the old revisions.
        error = start_as_user(60002, "os.mkdir(sys.argv[1])", mount + "/other").communicate(
            timeout=30
        )[1]
        return (
            not error,
            f'mkdir of another user: {error.splitlines()[-1] if error else "succeeded"}',
        )


run_main(main)
