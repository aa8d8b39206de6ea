"""Added hosts lower the rebuild reserve of the old ones, whose files are rebuilt only among them.

Control: no host is added.
"""
from cluster_harness import MIB, Client, Cluster, run_main
from meta_helpers import IS_CONTROL, wait_until


def main():
    options = ("--capacity", "96MiB", "--rebuild-reserve", "on")
    with Cluster("--servers", 4, *options) as cluster:

        def get_limit():
            servers = cluster.get_servers()
            return servers[0].get("capacity_bytes", 0) if servers else 0

        wait_until(lambda: 0 < get_limit() < 60 * MIB, 30, 0.3)
        file, offset = Client(cluster).open("/file").set_timeout(20), 0
        while file.write(bytes(4 * MIB), offset) > 0:
            offset += 4 * MIB
        initial_limit = get_limit()
        if not IS_CONTROL:
            cluster.run("cluster", "up", "--dir", cluster.directory, "--servers", 8, *options)
        has_risen = wait_until(lambda: get_limit() > 1.1 * initial_limit, 8, 0.3)
        return not has_risen, f"a full server's limit went from {initial_limit} to {get_limit()}"


run_main(main)
