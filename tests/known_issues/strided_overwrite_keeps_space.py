"""A 2 MiB file is written, and then wholly overwritten by two extent-list writes that interleave
8-byte values.

Expected: overwritten space comes back. The result is compared with a file that got only the two
later writes.

--control uses 64-byte values.
"""
import json
import os

from cluster_harness import KIB, MIB, Client, Cluster, run_main
from store_helpers import IS_CONTROL, open_file, wait_until, write_extents

VALUE_SIZE, FILE_SIZE = 64 if IS_CONTROL else 8, 2 * MIB


def write_interleaved(file):
    for start in (0, VALUE_SIZE):
        assert (
            write_extents(
                file,
                os.urandom(FILE_SIZE // 2),
                [(offset, VALUE_SIZE) for offset in range(start, FILE_SIZE, 2 * VALUE_SIZE)],
            )
            > 0
        )


def main():
    with Cluster("--servers", 1, "--capacity", "128MiB", "--version-lifetime", "15s") as cluster:

        def get_used_size():
            return json.loads(cluster.run("df", "--json").stdout)["servers"][0]["used_bytes"]

        client = Client(cluster)
        write_interleaved(open_file(client, "/reference"))
        expected_size = 2 * get_used_size()
        file = open_file(client, "/file")
        assert file.write(os.urandom(FILE_SIZE), 0) == FILE_SIZE
        write_interleaved(file)
        cluster.run("scrub")
        is_freed = wait_until(lambda: get_used_size() < expected_size + FILE_SIZE // 4, 45, 1)
        return (
            is_freed,
            f"{(get_used_size() - expected_size) // KIB} of {FILE_SIZE // KIB} overwritten KiB are still in use",
        )


run_main(main)
