"""A file that is created while one of three servers is draining keeps two failure domains.

It accepts no writes after one loss, although the drain is cancelled (control: before the create).
"""
from cluster_harness import Client, Cluster, run_main
from meta_helpers import IS_CONTROL


def main():
    with Cluster("--servers", 3, "--failure-domains", 3, "--capacity", "128MiB") as cluster:
        cluster.run("server", "drain", "--id", 1, "--keep")
        if not IS_CONTROL:
            Client(cluster).open("/file")
        cluster.run("server", "drain", "--id", 1, "--cancel")
        Client(cluster).open("/file")
        servers = cluster.get_layout("/file")
        return len(servers) == 3, f"servers={servers}"


run_main(main)
