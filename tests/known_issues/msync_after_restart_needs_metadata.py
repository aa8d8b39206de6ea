"""Trigger: a server restarts (control: it does not), and then the metadata service stops.

Effect: msync of that server's page fails after its timeout, although pwrite succeeds.
"""
import mmap
import os
import signal

from cluster_harness import run_main, skip_test
from meta_helpers import get_outcome
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster


def main() -> tuple[bool, str]:
    if not HAS_SHARED_MAPPINGS:
        skip_test("shared mappings need Linux 6.9")
    with MountCluster() as cluster:
        path = cluster.mount("mount", "--timeout", "5s") + "/file"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
        os.write(descriptor, bytes(PAGE_SIZE))
        if not IS_CONTROL:
            home = f"server-{cluster.get_layout('/file')[0]}"
            cluster.kill(home, signal.SIGTERM)
            cluster.start(home)
            assert cluster.wait_until_healthy()
        os.pwrite(descriptor, b"old", 0)
        mapping = mmap.mmap(descriptor, PAGE_SIZE)
        mapping[:3] = b"new"
        cluster.kill("meta-0")
        outcome = get_outcome(mapping.flush)
        return outcome == "ok", f"msync gave {outcome}"


run_main(main)
