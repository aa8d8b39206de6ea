"""Trigger: the mount cannot call fsopen, like one without CAP_SYS_ADMIN. One write to a file waits
for a paused server.

Effect: a write that needs only other servers waits too, for the kernel's lock on the inode.

Control: the mount can call fsopen.
"""
import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait

from cluster_harness import UNIT, run_main
from mount_support import IS_CONTROL, MountCluster, read_file, wait_until


def main():
    with MountCluster("--redundancy", "none") as cluster, ThreadPoolExecutor(2) as executor:
        prefix = () if IS_CONTROL else (os.environ["WITHOUT_FSOPEN"],)
        path = cluster.mount("mount", prefix=prefix) + "/file"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, bytes(3 * UNIT))
        server = f"server-{cluster.get_layout('/file')[0]}"
        cluster.pause(server)
        stalled_writer = threading.Thread(target=os.pwrite, args=(descriptor, b"x", 0))
        stalled_writer.start()
        wchan_path = f"/proc/self/task/{stalled_writer.native_id}/wchan"
        wait_until(lambda: b"request_wait" in read_file(wchan_path))
        write = executor.submit(os.pwrite, descriptor, b"x", UNIT)
        is_done = bool(wait([write], timeout=5).done)
        cluster.resume(server)
        stalled_writer.join()
        assert write.result() == 1
        return is_done, f"the second write ended during the pause: {is_done}"


run_main(main)
