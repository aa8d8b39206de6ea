"""Trigger: two mounts without ptrace access rename one file to one target.

Effect: both calls succeed, because one kernel finds the same inode under both names.

Control: the mounts have ptrace access.
"""
from cluster_harness import run_main
from mount_support import WITHOUT_PTRACE, MountCluster, write_file
from rename_race import race_renames


def main():
    with MountCluster() as cluster:
        first, second = (cluster.mount(name, prefix=WITHOUT_PTRACE) for name in ("first", "second"))

        def prepare_race(index):
            write_file(f"{first}/{index}.queued", b"")
            return f"{index}.queued", f"{index}.claimed"

        return race_renames(first, second, prepare_race)


run_main(main)
