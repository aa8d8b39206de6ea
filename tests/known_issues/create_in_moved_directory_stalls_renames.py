"""Trigger: on a mount without ptrace access, threads create files in a directory and rename them
out of it, while another mount moves that directory.

Effect: a create holds the directory's lock while it waits for the mount to move the kernel's name.
That needs the lock of a rename that waits for the create, so the move times out after 2 s, and
`..` is the old parent meanwhile.

Control: the mount has ptrace access.
"""
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import run_main
from mount_support import WITHOUT_PTRACE, MountCluster

MOVE_COUNT, THREAD_COUNT = 30, 4


def publish_files(job, output, name, stop_event):
    while not stop_event.is_set():
        os.close(os.open(name, os.O_WRONLY | os.O_CREAT, dir_fd=job))
        os.rename(name, name, src_dir_fd=job, dst_dir_fd=output)


def move_directory(job, root):
    for index in range(MOVE_COUNT):
        parent = f"{root}/{1 - index % 2}"
        os.rename(f"{root}/{index % 2}/job", parent + "/job")
        time.sleep(0.2)
        if os.stat("..", dir_fd=job).st_ino != os.stat(parent).st_ino:
            return False, f"move {index} timed out"
    return True, f"{MOVE_COUNT} moves were followed"


def main():
    with MountCluster() as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        first, second = cluster.mount("first", prefix=WITHOUT_PTRACE), cluster.mount("second")
        for name in ("0/job", "1", "output"):
            os.makedirs(f"{first}/{name}")
        job, output = (os.open(f"{first}/{name}", os.O_RDONLY) for name in ("0/job", "output"))
        stop_event = threading.Event()
        for index in range(THREAD_COUNT):
            executor.submit(publish_files, job, output, str(index), stop_event)
        try:
            return move_directory(job, second)
        finally:
            stop_event.set()


run_main(main)
