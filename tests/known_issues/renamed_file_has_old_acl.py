"""getxattr by path returns an ACL that another mount has replaced.

Trigger: that mount also renames the file, and this one looks up 4,500 other files (control: 10).
"""
import os
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import run_main
from kernel_calls import ACCESS_ACL_NAME, encode_acl
from mount_support import IS_CONTROL, MountCluster, write_file


def main():
    with MountCluster() as cluster, ThreadPoolExecutor(16) as executor:
        reader, writer = cluster.mount("reader"), cluster.mount("writer")
        indexes = range(10 if IS_CONTROL else 4500)
        list(executor.map(lambda index: write_file(f"{writer}/{index}", b""), indexes))
        write_file(writer + "/old", b"")
        os.setxattr(writer + "/old", ACCESS_ACL_NAME, encode_acl(41001, 7))
        os.getxattr(reader + "/old", ACCESS_ACL_NAME)
        expected = encode_acl(41001, 0)
        os.setxattr(writer + "/old", ACCESS_ACL_NAME, expected)
        os.rename(writer + "/old", writer + "/new")
        list(executor.map(lambda index: os.stat(f"{reader}/{index}"), indexes))
        is_current = os.getxattr(reader + "/new", ACCESS_ACL_NAME) == expected
        return is_current, f"is_current={is_current}"


run_main(main)
