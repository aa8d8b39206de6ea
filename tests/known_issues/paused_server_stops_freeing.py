"""Promise 5: a paused server must not affect writes that have no byte on it.

Trigger: one server is filled to 75% with mirrored stripe units. One of the two others is paused,
with failover off, and the units are overwritten. Those whose mirror is on the paused server are not
freed, so the writes get ENOSPC.

--control pauses no server.
"""
import os
import sys

from cluster_harness import UNIT, Client, Cluster, format_result, get_error_message, run_main


def main():
    with Cluster("--servers", 3, "--capacity", "64MiB", "--failover", "off") as cluster:
        file, data = Client(cluster).open("/file").set_timeout(10), os.urandom(UNIT)
        offsets = [
            row * 3 * UNIT
            for row in range(cluster.get_servers()[0]["capacity_bytes"] * 3 // 4 // UNIT)
        ]
        for offset in offsets:
            assert file.write(data, offset) == UNIT, get_error_message()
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
