"""Trigger: with async I/O, sendfile has ended the inode's inflation, and a libaio write waits for a
paused server (control: there is no such write). Another host extends the file, and a second libaio
write starts at the previous size.

Effect: that request equals the one of an append, and gets ESTALE.
"""
import os
import threading

from cluster_harness import UNIT, format_result, run_main, skip_test
from kernel_calls import AioContext
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, PAGE_SIZE, MountCluster

SIZE = UNIT + 100


def main() -> tuple[bool, str]:
    if not HAS_SHARED_MAPPINGS:
        skip_test("the bug needs the backing files of Linux 6.9")
    with MountCluster() as cluster:
        other = os.open(cluster.mount("second") + "/file", os.O_WRONLY | os.O_CREAT)
        os.write(other, bytes(SIZE))
        path = cluster.mount("first", "--async-io") + "/file"
        descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
        os.sendfile(os.memfd_create("output"), os.open(path, os.O_RDONLY), 0, SIZE)
        server = f"server-{cluster.get_layout('/file')[0]}"
        pending, context = AioContext(), AioContext()
        cluster.pause(server)
        threading.Timer(4, cluster.resume, [server]).start()
        if not IS_CONTROL:
            pending.submit_write(descriptor, b"a" * PAGE_SIZE, 0)
        os.pwrite(other, bytes(PAGE_SIZE), SIZE)
        context.submit_write(descriptor, b"b" * PAGE_SIZE, SIZE)
        [result] = context.wait_for_results()
        return result == PAGE_SIZE, f"the write returned {format_result(result)}"


run_main(main)
