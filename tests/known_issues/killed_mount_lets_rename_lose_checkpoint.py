"""Trigger: a rank's mount and its child processes are killed while it has a buffered write to a new
checkpoint. The rank ignores the error of its close, and another mount renames the file.

Effect: the rename succeeds, and replaces the old checkpoint with one that lacks that write.

Control: the children stay alive.
"""
import contextlib
import os
import signal
import sys
from pathlib import Path

from cluster_harness import Cluster, run_main


def main() -> tuple[bool, str]:
    with Cluster("--servers", 2, "--failover", "off") as cluster:
        writer = Path(cluster.mount("writer", "--write-behind", "--stripe-count", "1"))
        renamer = Path(cluster.mount("renamer"))
        (renamer / "state").write_bytes(b"old")
        descriptor = os.open(writer / "partial", os.O_WRONLY | os.O_CREAT)
        mount = dict(cluster.mounts)[str(writer)]
        if "--control" not in sys.argv:
            for child in Path(f"/proc/{mount.pid}/task/{mount.pid}/children").read_text().split():
                os.kill(int(child), signal.SIGKILL)
        # It stays buffered for 100 ms.
        os.write(descriptor, b"new")
        mount.kill()
        with contextlib.suppress(OSError):
            os.close(descriptor)
        with contextlib.suppress(OSError):
            os.rename(renamer / "partial", renamer / "state")
        data = (renamer / "state").read_bytes()
        return data in (b"old", b"new"), f"the checkpoint has {data!r}"


run_main(main)
