"""After a restore of etcd, `reclaim --recover-copies` stops all reads while a server is absent.

Trigger: a file was moved after the backup (control: none was).
"""
import subprocess

from cluster_harness import EXECUTABLE, UNIT, Client, Cluster, run_main
from meta_helpers import IS_CONTROL, back_up_etcd, restore_etcd, wait_until


def main():
    with Cluster("--servers", 4, "--capacity", "128MiB", "--lease-duration", "4s") as cluster:
        for path in ("/moved", "/other"):
            Client(cluster).open(path).write(bytes(4 * UNIT), 0)
        backup_directory = back_up_etcd(cluster)
        if not IS_CONTROL:
            cluster.run("cp", "sf:/moved", "sf:/moved")
        restore_etcd(cluster, backup_directory)
        for index in range(4):
            cluster.start(f"server-{index}")
        cluster.wait_until_healthy()
        cluster.kill("server-2")

        def list_states():
            return [server["state"] for server in cluster.get_servers()]

        wait_until(lambda: "failed-over" in list_states(), 60, 0.3)
        command = [EXECUTABLE, "reclaim", "--recover-copies"]
        reclaim = subprocess.Popen(command, env=cluster.environment)
        cluster.children.append(reclaim)
        wait_until(lambda: reclaim.poll() is not None, 15)
        return "catching-up" not in list_states(), f"states={list_states()}"


run_main(main)
