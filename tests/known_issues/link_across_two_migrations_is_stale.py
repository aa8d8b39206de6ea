"""Trigger: drains migrate a file twice during one link call, each time after its lookup of the file.
The path of the new name leads through two other mounts, whose pauses delay the call at those points.

Effect: the kernel repeats a call only once after ESTALE, so the link of an existing name fails.

Control: only one migration.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import run_main
from meta_helpers import get_outcome
from mount_support import IS_CONTROL, MountCluster, write_file


def main():
    with MountCluster("--redundancy", "none") as cluster:
        directory, first, second = (cluster.mount(name) for name in ("mount", "first", "second"))
        processes = dict(cluster.mounts)
        write_file(directory + "/file", b"text")
        os.mkdir(directory + "/empty")

        def migrate_files(server_id):
            cluster.run("server", "drain", "--id", server_id, "--migrate", "--keep")

        processes[second].send_signal(signal.SIGSTOP)
        new_path = first + "/empty/../../second/empty/../../mount/link"
        link = ThreadPoolExecutor().submit(get_outcome, os.link, directory + "/file", new_path)
        time.sleep(1)
        processes[first].send_signal(signal.SIGSTOP)
        migrate_files(0)
        processes[second].send_signal(signal.SIGCONT)
        time.sleep(1)
        if not IS_CONTROL:
            migrate_files(1)
        processes[first].send_signal(signal.SIGCONT)
        outcome = link.result()
        assert outcome in ("ok", "ESTALE"), outcome
        return outcome == "ok", f"link: {outcome}"


run_main(main)
