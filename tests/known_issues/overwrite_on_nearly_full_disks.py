"""Concurrent overwrites in place of a checkpoint that fills 96% of the disks crawl or get ENOSPC."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import MIB, Client, Cluster, format_result, run_main


def main():
    with Cluster("--servers", 8, "--capacity", "64MiB") as cluster:
        client, data = Client(cluster), os.urandom(MIB)
        file, block_count = client.open("/checkpoint").set_timeout(12), 0
        while file.write(data, block_count * MIB) > 0:
            block_count += 1
        offsets = range(0, block_count * 96 // 100 * MIB, MIB)
        assert client.unlink("/checkpoint") == 0
        file = client.open("/checkpoint").set_timeout(12)
        for round_index in range(4):
            with ThreadPoolExecutor(32) as executor:
                result = min(executor.map(lambda offset: file.write(data, offset), offsets))
            if result < 0:
                return False, f"a write of round_index={round_index} got {format_result(result)}"
            time.sleep(round_index * 1.7)
        return True, "every overwrite succeeded"


run_main(main)
