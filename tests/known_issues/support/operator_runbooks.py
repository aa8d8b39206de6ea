"""The steps of docs/operations.md for a local cluster, and checks of file contents.
"""
import errno
import glob
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import cluster_harness
import tomllib
from cluster_harness import (
    UNIT,
    Client,
    Cluster,
    format_result,
    get_error_message,
    is_running,
    library,
    run_command,
)

IS_CONTROL = "--control" in sys.argv[2:]


def generate_bytes(seed, size):
    return random.Random(seed).randbytes(size)


def wait_until(condition, timeout, description=None):
    """Returns whether `condition` held within `timeout` seconds. With `description`, a timeout raises."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.25)
    if description:
        raise RuntimeError(f"timeout={timeout} s expired while waiting for {description}")
    return False


class OperatedCluster(Cluster):
    def list_processes(self, role):
        return sorted(
            os.path.basename(path)[:-5] for path in glob.glob(f"{self.directory}/{role}-*.toml")
        )

    def load_config(self, name):
        with open(f"{self.directory}/{name}.toml", "rb") as file:
            return tomllib.load(file)

    def get_states(self):
        return {server["id"]: server["state"] for server in self.get_servers()}

    def wait_for_state(self, server_id, state, timeout=60):
        wait_until(
            lambda: self.get_states().get(server_id) == state,
            timeout,
            f"state={state} of server={server_id}",
        )

    def require_healthy(self, timeout=60):
        if not self.wait_until_healthy(timeout):
            raise RuntimeError(f"not healthy: states={self.get_states()}")

    def stop(self, *names, timeout=20):
        """Sends SIGTERM, and SIGKILL after `timeout` seconds."""
        pids = [
            self.pids[name] for name in names if name in self.pids and is_running(self.pids[name])
        ]
        for pid in pids:
            os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not any(map(is_running, pids)), timeout)
        for name in names:
            self.kill(name)

    def stop_cluster(self):
        self.stop(*self.list_processes("server"))
        self.stop(*self.list_processes("meta"))
        self.stop(*self.list_processes("etcd"), timeout=3)

    def start_role(self, role, excluded=()):
        for name in self.list_processes(role):
            if name not in excluded:
                self.start(name)

    def back_up_etcd(self):
        output_directory = tempfile.mkdtemp(prefix="backup-", dir=self.root)
        self.run(
            "etcd",
            "backup",
            "--config",
            self.directory + "/etcd-0.toml",
            "--output-directory",
            output_directory,
        )
        return glob.glob(output_directory + "/*.db")[0]

    def restore_etcd(self, snapshot_path):
        """The runbook "etcd restore", up to the start of the storage servers."""
        self.stop_cluster()
        for name in self.list_processes("etcd"):
            config = self.load_config(name)
            shutil.rmtree(self.get_data_directory(name))
            members = ",".join(
                f"etcd-{index}=https://{peer}" for index, peer in enumerate(config["peers"])
            )
            run_command(
                "etcdctl",
                "snapshot",
                "restore",
                snapshot_path,
                "--data-dir",
                self.get_data_directory(name),
                "--name",
                name,
                "--initial-advertise-peer-urls",
                "https://" + config["peers"][config["index"]],
                "--initial-cluster",
                members,
            )
        self.start_role("etcd")
        self.start_role("meta")
        wait_until(
            lambda: self.run("etcd", "accept-restore", check=False).returncode == 0,
            60,
            "accept-restore",
        )

    def open_file(self, path, flags=os.O_RDWR, timeout=20, stripe_count=0):
        """Opens `path` with a new client. Returns a File or a negated errno."""
        client = Client(self)
        file = client.open(path, flags, stripe_count)
        library.sf_disconnect(client.handle)
        return file if isinstance(file, int) else file.set_timeout(timeout)

    def write_file(self, path, data, offset=0, **options):
        """Returns the size written or a negated errno."""
        file = self.open_file(path, os.O_RDWR | os.O_CREAT, **options)
        if isinstance(file, int):
            return file
        result = file.write(data, offset)
        self.error_message = get_error_message()
        file.close()
        return result

    def require_write(self, path, data, offset=0, **options):
        result = self.write_file(path, data, offset, **options)
        if result != len(data):
            raise RuntimeError(
                f"write of path={path} gave {format_result(result)}: {self.error_message}"
            )

    def read_file(self, path, size, offset=0, **options):
        """Returns bytes or a negated errno."""
        file = self.open_file(path, os.O_RDONLY, **options)
        if isinstance(file, int):
            return file
        result = file.read(size, offset)
        self.error_message = get_error_message()
        file.close()
        return result

    error_message = ""


def describe_difference(actual, expected, **known_values):
    """Returns None if the values are equal. Otherwise counts the stripe units by the value that they hold."""
    if actual == expected:
        return None
    if isinstance(actual, int):
        return format_result(actual)
    counts = {}
    for offset in range(0, min(len(actual), len(expected)), UNIT):
        unit = actual[offset : offset + UNIT]
        if unit == expected[offset : offset + UNIT]:
            continue
        name = next(
            (name for name, value in known_values.items() if unit == value[offset : offset + UNIT]),
            "other" if any(unit) else "zeros",
        )
        counts[name] = counts.get(name, 0) + 1
    return f"{len(actual)} of {len(expected)} bytes, wrong stripe units by content: {counts}"


def start_accepting_loss(cluster, name):
    with open(f"{cluster.directory}/logs/{name}.log", "a") as log:
        process = subprocess.Popen(
            [
                cluster_harness.EXECUTABLE,
                "server",
                "replace",
                "--accept-data-loss",
                "--config",
                f"{cluster.directory}/{name}.toml",
            ],
            stdout=log,
            stderr=log,
            stdin=subprocess.DEVNULL,
        )
    cluster.children.append(process)
    cluster.pids[name] = process.pid


def classify_units(cluster, path, expected, servers):
    """Reads each stripe unit. Returns {home server: {outcome: unit count}}."""
    file, counts = cluster.open_file(path, os.O_RDONLY, timeout=10), {}
    for index in range(len(expected) // UNIT):
        unit = file.read(UNIT, index * UNIT)
        if unit == -errno.ETIMEDOUT:
            raise RuntimeError(get_error_message())
        outcome = (
            format_result(unit)
            if isinstance(unit, int)
            else "intact"
            if unit == expected[index * UNIT : (index + 1) * UNIT]
            else "other"
            if any(unit)
            else "zeros"
        )
        outcomes = counts.setdefault(servers[index % len(servers)], {})
        outcomes[outcome] = outcomes.get(outcome, 0) + 1
    file.close()
    return counts
