"""Trigger: SQLite in WAL mode is killed with its mount, and restarts on another mount before the
locks of the killed one have expired.

Effect: SQLite takes those locks for a live process, and so trusts the mapped index, whose latest
stores died with the mount. It overwrites committed transactions.

Control: it restarts after the locks have expired.
"""
import subprocess
import sys
import time

from cluster_harness import run_main
from mount_support import HAS_SHARED_MAPPINGS, IS_CONTROL, MountCluster

SQL_SHELL = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1] + "/database", isolation_level=None, timeout=60)
for line in sys.stdin:
    print(len(database.execute(line).fetchall()), flush=True)
"""


class Connection:
    def __init__(self, cluster, directory):
        self.process = subprocess.Popen(
            [sys.executable, "-c", SQL_SHELL, directory],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        cluster.children.append(self.process)

    def execute_statement(self, statement):
        """Returns the row count of the result."""
        print(statement, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())


def main():
    if not HAS_SHARED_MAPPINGS:
        return True, "shared mappings need Linux 6.9"
    with MountCluster() as cluster:
        first, second = cluster.mount("first"), cluster.mount("second")
        writer = Connection(cluster, first)
        writer.execute_statement("pragma journal_mode=wal")
        writer.execute_statement("create table results(value)")
        # The reader's close writes the current state of the index back.
        reader = Connection(cluster, first)
        reader.execute_statement("select * from results")
        reader.process.communicate()
        writer.execute_statement("insert into results values(1)")
        for process in (dict(cluster.mounts)[first], writer.process):
            process.kill()
            process.wait()
        time.sleep(16 if IS_CONTROL else 0)
        writer = Connection(cluster, second)
        writer.execute_statement("insert into results values(2)")
        row_count = writer.execute_statement("select * from results")
        return row_count == 2, f"expected row_count=2, actual={row_count}"


run_main(main)
