"""Trigger: one server is paused, with failover off. On a mount without async I/O, a ring has two
O_DIRECT writes to one file, of which only the first needs that server.

Effect: the second write waits too, because io_uring_enter blocks in the submission of the first.

Control: the first write is to a running server too.
"""
import ctypes as C
import os
import struct
import sys
import threading
import time

from cluster_harness import UNIT, Cluster, IoUring, call_kernel, run_main


def submit_write(ring, descriptor, buffer, offset):
    ring.entries[:] = struct.pack(
        "BBHiQQIIQ24x", 23, 0, 0, descriptor, offset, C.addressof(buffer), len(buffer), 0, offset
    )
    ring.count += 1
    struct.pack_into("I", ring.ring, ring.sq[1], ring.count)
    call_kernel(426, ring.fd, 1, 0, 0, 0, 0)


def list_completions(ring):
    count = struct.unpack_from("I", ring.ring, ring.cq[1])[0]
    return [struct.unpack_from("Qi", ring.ring, ring.cq[5] + 16 * index) for index in range(count)]


def main():
    with Cluster("--servers", 4, "--failover", "off") as cluster:
        path = cluster.mount("first", "--no-async-io") + "/file"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        os.write(descriptor, bytes(4 * UNIT))
        server = f"server-{cluster.get_layout('/file')[0]}"
        ring, buffer = IoUring(), C.create_string_buffer(4096)
        cluster.pause(server)

        def submit_writes():
            for offset in (UNIT if "--control" in sys.argv else 0, 2 * UNIT):
                submit_write(ring, descriptor, buffer, offset)

        submitter = threading.Thread(target=submit_writes)
        submitter.start()
        time.sleep(5)
        completions, is_blocked = list_completions(ring), submitter.is_alive()
        cluster.resume(server)
        submitter.join()
        return (
            (2 * UNIT, len(buffer)) in completions,
            f"offsets and results after 5 s: {completions}; io_uring_enter is blocked: {is_blocked}",
        )


run_main(main)
