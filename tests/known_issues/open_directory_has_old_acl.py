"""Trigger: another mount changes the ACL of a directory that is open here, after an fgetxattr.

Effect: fgetxattr returns the old ACL from the kernel's cache.

Control: it is a regular file.
"""
import os
import struct
import time

from cluster_harness import run_main
from mount_support import IS_CONTROL, MountCluster, write_file

NAME = "system.posix_acl_access"


def encode_acl(user_bits):
    entries = ((1, 7, -1), (2, user_bits, 60001), (4, 5, -1), (16, 7, -1), (32, 5, -1))
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


def main():
    with MountCluster() as cluster:
        path, second_path = (cluster.mount(name) + "/name" for name in ("first", "second"))
        if IS_CONTROL:
            write_file(second_path, b"")
        else:
            os.mkdir(second_path)
        os.setxattr(second_path, NAME, encode_acl(7))
        descriptor = os.open(path, os.O_RDONLY)
        assert os.getxattr(descriptor, NAME) == encode_acl(7)
        os.setxattr(second_path, NAME, encode_acl(0))
        time.sleep(0.5)
        is_current = os.getxattr(descriptor, NAME) == encode_acl(0)
        return is_current, f"is_current={is_current}"


run_main(main)
