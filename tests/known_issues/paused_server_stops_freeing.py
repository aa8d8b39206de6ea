"""Promise 5: a paused server must not affect writes that have no byte on it.

Trigger: two servers are filled to 60% with groups of two stripe units. One of the three others
is paused with failover off, and one unit of each group is overwritten. Only a pass can free
those, and it needs the paused server, so the writes wait for it until their timeout.

--control pauses no server.
"""
import os
import sys

from cluster_harness import UNIT, Client, Cluster, format_result, get_error_message, run_main


def main():
    with Cluster("--servers", 5, "--capacity", "64MiB", "--failover", "off") as cluster:
        file, data = Client(cluster).open("/file").set_timeout(10), os.urandom(UNIT)
        offsets = [
            row * 5 * UNIT
            for row in range(cluster.get_servers()[0]["capacity_bytes"] * 3 // 5 // UNIT)
        ]
        for offset in offsets:
            assert file.write(data * 2, offset) == 2 * UNIT, get_error_message()
        if "--control" not in sys.argv:
            cluster.pause(f'server-{cluster.get_layout("/file")[2]}')
        for index, offset in enumerate(offsets):
            result = file.write(data, offset)
            if result < 0:
                return (
                    False,
                    f"overwrite {index} of {len(offsets)}: {format_result(result)} {get_error_message()}",
                )
        return True, "all overwrites succeeded"


run_main(main)
