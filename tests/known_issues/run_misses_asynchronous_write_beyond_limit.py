"""Trigger: a job ignores SIGXFSZ and the EFBIG of a libaio or io_uring write beyond `ulimit -f`.

Effect: `run` exits with 0, because neither the mount nor the preloaded library sees the write.

Control: the job calls pwrite.
"""
import os
import subprocess
import sys

from cluster_harness import EXECUTABLE, run_main
from mount_support import IS_CONTROL, MountCluster

JOB_SCRIPT = """
import ctypes as C, errno, os, resource, struct, sys
from cluster_harness import IoUring, call_kernel, libc
IO_SETUP, IO_GETEVENTS, IO_SUBMIT, IOCB_CMD_PWRITE, SIZE_LIMIT = 206, 208, 209, 1, 1 << 20
file, data = os.open(sys.argv[2], os.O_WRONLY | os.O_CREAT), C.create_string_buffer(1)
resource.setrlimit(resource.RLIMIT_FSIZE, (SIZE_LIMIT, SIZE_LIMIT))
if sys.argv[3] == "io_uring":
    assert IoUring().transfer(True, file, data, SIZE_LIMIT) == -errno.EFBIG
elif sys.argv[3] == "libaio":
    context, event = C.c_long(), (C.c_long * 4)()
    fields = (IOCB_CMD_PWRITE, file, C.addressof(data), len(data), SIZE_LIMIT)
    block = C.create_string_buffer(struct.pack("16xH2xIQQq16x", *fields))
    call_kernel(IO_SETUP, 1, C.byref(context))
    call_kernel(IO_SUBMIT, context, 1, C.byref(C.pointer(block)))
    call_kernel(IO_GETEVENTS, context, 1, 1, event, None)
    assert event[2] == -errno.EFBIG
else:
    assert libc.pwrite(file, data, 1, SIZE_LIMIT) == -1
"""


def main():
    with MountCluster("--servers", 1) as cluster:
        path = os.path.join(cluster.mount("mount"), "file")
        command = [EXECUTABLE, "run", "--", sys.executable, "-Bc", JOB_SCRIPT, EXECUTABLE, path]
        exit_statuses = {
            call: subprocess.run([*command, call], env=cluster.environment).returncode
            for call in (["pwrite"] if IS_CONTROL else ["libaio", "io_uring"])
        }
        assert set(exit_statuses.values()) <= {0, os.EX_IOERR}, exit_statuses
        return 0 not in exit_statuses.values(), f"exit_statuses={exit_statuses}"


run_main(main)
