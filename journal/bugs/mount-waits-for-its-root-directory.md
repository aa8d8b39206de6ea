# The mount deadlocked on the lock of its own root directory

**Found by** model-run tests of the limits and of names. Once the kernel had evicted one dentry, or while the mount started, ranks that opened one file in the root directory with `O_CREAT`
waited for minutes. An `unlink` there took 30 s. A write after another host's `chmod` waited for a paused metadata service.

**Cause.** The mount changes an inode through system calls on `MOUNT_POINT/HIDDEN_DIRECTORY/ID`. Nothing kept the hidden directory's dentry cached. Its lookup takes the root directory's lock,
whose holder was waiting for a reply that needed the same walk. The walk also checks the root's permissions, which needs the metadata service.

**Fix.** `HiddenMount` keeps the hidden directory open, and every walk starts there. At the start, other threads' `getattr` requests for the root directory wait until it is open.
Each path walk sends one before it takes the lock.

| Option | Verdict |
|---|---|
| A descriptor on the mount itself | `umount` would fail with `EBUSY`. |
| An inotify watch and `open_by_handle_at` | Not built. It needs `CAP_DAC_READ_SEARCH`, and a descriptor of the root that passes a permission check. |
| Look the directory up again after each `FUSE_FORGET` | Not built. It only narrows the window. |
| Invented attributes for the mount's first `getattr` of the root | Not built. The kernel would discard the other callers' replies, and check their access against the invented mode. |
| **A descriptor on a detached clone of the mount** | Chosen. A mount without `CAP_SYS_ADMIN` makes the clone in a user namespace. |

**Cost.** One thread. The clone keeps the file system alive, so that thread reads the mount table after each change, and closes the clone once the mount is gone and its last file is closed.
My first version closed it at once, so `SEEK_END` failed after `umount -l` without ptrace access.

**Open.** A mount without `CAP_SYS_ADMIN`, on a host that forbids user namespaces, cannot make the clone and still walks through its root.
`EvictionTest.ThatWriteNeedsNoMetadataServiceIfTheMountCannotBeCloned` expects the failure.

**Tests.** `EvictionTest.RanksOpenASharedFileInTheRootDirectoryDuringEvictions`, `RanksOpenASharedFileWhileTheMountStarts` and `AWriteAfterAnotherMountsChmodNeedsNoMetadataService`.
