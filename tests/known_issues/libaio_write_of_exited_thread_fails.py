"""Trigger: with async I/O, a thread submits a write and exits (control: keeps running) before the
mount reads the request.

Effect: the write gets EIO.
"""
import os
import threading

from cluster_harness import format_result, run_main
from kernel_calls import AioContext
from mount_support import IS_CONTROL, PAGE_SIZE, MountCluster, wait_until


def main() -> tuple[bool, str]:
    with MountCluster() as cluster:
        directory = cluster.mount("mount", "--async-io")
        descriptor = os.open(directory + "/file", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        os.pwrite(descriptor, bytes(2 * PAGE_SIZE), 0)
        context, submitted, may_exit = AioContext(), threading.Event(), threading.Event()

        def submit_write():
            context.submit_write(descriptor, b"x" * PAGE_SIZE, 0)
            submitted.set()
            may_exit.wait()

        cluster.pause_mount(directory)
        thread = threading.Thread(target=submit_write, daemon=True)
        thread.start()
        assert submitted.wait(60), "the submission waits for the mount"
        if not IS_CONTROL:
            may_exit.set()
            wait_until(lambda: not os.path.exists(f"/proc/self/task/{thread.native_id}"))
        cluster.resume_mount(directory)
        [result] = context.wait_for_results()
        return result == PAGE_SIZE, f"the write returned {format_result(result)}"


run_main(main)
