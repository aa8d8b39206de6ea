"""msync times out while another mount writes other bytes of the file with write-behind.

Trigger: a server of the file has restarted (control: none has).
"""
import mmap
import os
import signal
import time

from cluster_harness import KIB, MIB, run_main
from meta_helpers import get_outcome
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster, write_file


def main():
    if not HAS_SHARED_MAPPINGS:
        return True, "shared mappings need Linux 6.9"
    with MountCluster("--servers", 4) as cluster:
        path = cluster.mount("writer") + "/file"
        write_file(path, bytes(2 * MIB))
        cluster.run("write-behind", "--enable", path)
        if not IS_CONTROL:
            server = f"server-{cluster.get_layout('/file')[0]}"
            cluster.kill(server, signal.SIGTERM)
            cluster.start(server)
            cluster.wait_until_healthy()
        mapped_path = cluster.mount("mapper", "--timeout", "8s") + "/file"
        descriptor = os.open(path, os.O_WRONLY)

        def write_and_sync():
            os.pwrite(descriptor, b"y" * 256 * KIB, MIB)
            os.fsync(descriptor)
            time.sleep(0.5)

        write_and_sync()
        cluster.run_repeatedly(write_and_sync)
        mapping = mmap.mmap(os.open(mapped_path, os.O_RDWR), PAGE_SIZE)
        mapping[0] = 1
        outcome = get_outcome(mapping.flush)
        return outcome == "ok", f"msync: {outcome}"


run_main(main)
