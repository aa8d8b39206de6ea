"""Trigger: a program stores to a mapping, its mount is paused (control: it runs), and another host
then overwrites that page.

Effect: msync gives EIO, although the store has only lost to a later write.
"""
import mmap
import os

from cluster_harness import run_main, skip_test
from meta_helpers import get_outcome
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster


def main() -> tuple[bool, str]:
    if not HAS_SHARED_MAPPINGS:
        skip_test("shared mappings need Linux 6.9")
    with MountCluster() as cluster:
        writer = os.open(cluster.mount("writer") + "/file", os.O_RDWR | os.O_CREAT)
        os.write(writer, b"-" * PAGE_SIZE)
        directory = cluster.mount("mapper")
        mapping = mmap.mmap(os.open(directory + "/file", os.O_RDWR), PAGE_SIZE)
        mapping[:1] = b"a"
        if not IS_CONTROL:
            cluster.pause_mount(directory)
        os.pwrite(writer, b"b" * PAGE_SIZE, 0)
        cluster.resume_mount(directory)
        outcome = get_outcome(mapping.flush)
        assert outcome in ("ok", "EIO"), outcome
        return outcome == "ok", f"msync gave {outcome}"


run_main(main)
