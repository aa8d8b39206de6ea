"""A write to a sealed file gets EROFS, but reads return its bytes until the copy replaces the file.

The trigger is an overwrite of a range that a drain has already copied. `--control` drains without
--migrate.
"""
import subprocess
import sys
import time

from cluster_harness import EXECUTABLE, MIB, Client, Cluster, run_main


def main():
    with Cluster("--servers", 2, "--capacity", "512MiB", "--redundancy", "none") as cluster:
        client = Client(cluster)
        file = client.open("/file", stripe_count=1)
        assert file.write(b"x" * 64 * MIB, 0) == 64 * MIB
        command = [
            EXECUTABLE,
            "server",
            "drain",
            "--keep",
            "--id",
            str(cluster.get_layout("/file")[0]),
        ]
        drain = subprocess.Popen(
            command + ([] if "--control" in sys.argv else ["--migrate"]),
            env=cluster.environment,
            stdout=subprocess.DEVNULL,
        )
        cluster.children.append(drain)
        last_read, write_count, deadline = b"x" * 8, 0, time.monotonic() + 40
        while drain.poll() is None and time.monotonic() < deadline:
            write_count += 1
            file.write(b"%08d" % write_count, 0)
            data = file.read(8, 0)
            if isinstance(data, bytes):
                last_read = data
        assert drain.poll() == 0
        actual = client.open("/file").read(8, 0)
        return actual == last_read, f"before the replacement: {last_read}, after it: {actual}"


run_main(main)
