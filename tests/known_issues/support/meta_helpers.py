"""Helpers for the metadata and access control reproducers.
"""
import errno
import glob
import os
import pickle
import re
import shutil
import signal
import sys
import time

from cluster_harness import run_command

IS_CONTROL = sys.argv[2:3] == ["--control"]


def get_outcome(function, *arguments):
    """Returns 'ok', or the name of the errno with which `function` failed."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def drop_privileges(uid, groups=()):
    os.setgroups(list(groups))
    os.setresgid(uid, uid, uid)
    os.setresuid(uid, uid, uid)


class UserProcess:
    """Runs `function` in a child process with the numeric user and group id `uid`."""

    def __init__(self, uid, function, *arguments):
        self.descriptor, write_descriptor = os.pipe()
        self.pid = os.fork()
        if self.pid == 0:
            try:
                if uid:
                    drop_privileges(uid)
                result = (True, function(*arguments))
            except BaseException as error:
                result = (False, repr(error))
            with os.fdopen(write_descriptor, "wb") as pipe:
                pickle.dump(result, pipe)
            os._exit(0)
        os.close(write_descriptor)

    def get_result(self):
        with os.fdopen(self.descriptor, "rb") as pipe:
            is_ok, value = pickle.load(pipe)
        os.waitpid(self.pid, 0)
        if not is_ok:
            raise RuntimeError(f"child process failed: {value}")
        return value


def wait_until(condition, timeout, interval=0.05):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(interval)
    return False


def write_file(path, data):
    with open(path, "wb") as file:
        file.write(data)


def restore_etcd(cluster, backup_directory, stops_servers=True):
    """Follows the runbook "etcd restore" for a cluster with one member and one service."""
    for name in sorted(cluster.pids) if stops_servers else ("etcd-0", "meta-0"):
        cluster.kill(name, signal.SIGKILL if name == "etcd-0" else signal.SIGTERM)
    directory = cluster.get_data_directory("etcd-0")
    shutil.rmtree(directory)
    peer = (
        "https://"
        + re.search(r'peers = \["([^"]+)', open(cluster.directory + "/etcd-0.toml").read())[1]
    )
    run_command(
        "etcdctl",
        "snapshot",
        "restore",
        max(glob.glob(backup_directory + "/*.db")),
        "--data-dir",
        directory,
        "--name",
        "etcd-0",
        "--initial-advertise-peer-urls",
        peer,
        "--initial-cluster",
        "etcd-0=" + peer,
    )
    cluster.start("etcd-0")
    cluster.start("meta-0")
    cluster.run("etcd", "accept-restore")


def back_up_etcd(cluster):
    """Returns the directory of the snapshot."""
    directory = cluster.root + "/backups"
    cluster.run(
        "etcd",
        "backup",
        "--config",
        cluster.directory + "/etcd-0.toml",
        "--output-directory",
        directory,
    )
    return directory
