"""Trigger: a mount without any open file is paused (control: it runs) during a rebalance.

Effect: the rebalance moves nothing, and fails.
"""
from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, write_file


def main() -> tuple[bool, str]:
    with MountCluster("--servers", 2) as cluster:
        directory = cluster.mount("mount")
        write_file(directory + "/file", b"text")
        cluster.add_servers(server_count=3)
        if not IS_CONTROL:
            cluster.pause_mount(directory)
        timeout = "60s" if IS_CONTROL else "10s"
        result = cluster.run("rebalance", "--mount-timeout", timeout, check=False)
        assert result.returncode == 0 or "may have files open" in result.stderr, result.stderr
        return result.returncode == 0, result.stderr


run_main(main)
