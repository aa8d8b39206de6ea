"""After an append, the file offset is not the end of its data.

Trigger: processes under a tracer append through two mounts (control: without the tracer).
"""
import os
import time

from cluster_harness import libc, run_main
from meta_helpers import IS_CONTROL, UserProcess, get_outcome
from mount_support import MountCluster, read_file

PTRACE_TRACEME = 0


def list_append_offsets(path, record):
    if not IS_CONTROL:
        libc.ptrace(PTRACE_TRACEME, 0, None, None)
    descriptor, offsets = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), []
    for _ in range(60):
        if get_outcome(os.write, descriptor, record) == "ok":
            offsets.append(os.lseek(descriptor, 0, os.SEEK_CUR) - 1)
        time.sleep(0.025)
    return offsets


def main():
    with MountCluster() as cluster:
        paths = {name.encode(): cluster.mount(name) + "/log" for name in "ab"}
        writers = {key: UserProcess(0, list_append_offsets, paths[key], key) for key in paths}
        offsets = {record: writer.get_result() for record, writer in writers.items()}
        data = read_file(paths[b"a"])
        wrong_count = sum(data[i : i + 1] != record for record in offsets for i in offsets[record])
        return wrong_count == 0, f"wrong_count={wrong_count}"


run_main(main)
