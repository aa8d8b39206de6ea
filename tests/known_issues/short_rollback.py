"""Without parity: the directory is rolled back to a copy from just before an acknowledged write.
"""
import os
import time

from cluster_harness import UNIT, Client, Cluster, format_result, run_command, run_main


def main():
    with Cluster("--servers", 1, "--redundancy", "none", "--capacity", "64MiB") as cluster:
        file, old, path = (
            Client(cluster).open("/file").set_timeout(30),
            os.urandom(UNIT),
            cluster.get_data_directory("server-0"),
        )
        assert file.write(old, 0) == UNIT
        time.sleep(2 + os.urandom(1)[0] / 256)
        run_command("cp", "-a", path, path + ".copy")
        assert file.write(os.urandom(UNIT), 0) == UNIT
        cluster.kill("server-0")
        run_command("rm", "-r", path)
        os.rename(path + ".copy", path)
        cluster.start("server-0")
        result = file.read(UNIT, 0)
        return result != old, "old bytes" if result == old else format_result(result)


run_main(main)
