"""Trigger: another mount moves a directory that this host has open, while threads of this host
change its old parent without pause.

Effect: the kernel cannot lock the old parent to move its own name, so the new path gives ESTALE.

Control: nothing changes the old parent.
"""
import errno
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster

MOVE_COUNT, THREAD_COUNT = 10, 4


def change_entry(path, stop_event):
    while not stop_event.is_set():
        os.symlink("target", path)
        os.unlink(path)


def move_directories(first, second):
    for index in range(MOVE_COUNT):
        os.mkdir(f"{first}/old/{index}")
        descriptor = os.open(f"{first}/old/{index}", os.O_RDONLY)
        os.rename(f"{second}/old/{index}", f"{second}/new/{index}")
        try:
            os.stat(f"{first}/new/{index}")
        except OSError as error:
            if error.errno != errno.ESTALE:
                raise
            return False, f"ESTALE after move {index}"
        os.close(descriptor)
    return True, f"{MOVE_COUNT} moved directories were found"


def main():
    with MountCluster() as cluster, ThreadPoolExecutor(THREAD_COUNT) as executor:
        first, second = cluster.mount("first"), cluster.mount("second")
        for name in ("old", "new"):
            os.mkdir(f"{first}/{name}")
        stop_event = threading.Event()
        changes = [
            executor.submit(change_entry, f"{first}/old/link{index}", stop_event)
            for index in range(0 if IS_CONTROL else THREAD_COUNT)
        ]
        try:
            result = move_directories(first, second)
        finally:
            stop_event.set()
        for change in changes:
            change.result()
        return result


run_main(main)
