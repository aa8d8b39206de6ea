# Extended attributes and ACLs

## Problem

The mount refused all extended attributes. `cp -a` of a 0600 file with an ACL then kept only its mode, whose group bits are the ACL's mask, so the
whole owning group could read the copy. `rsync -aAX` exited with 23, and a project directory could not have a default ACL.
Creates, writes and `ls -l` must get no additional metadata call.

## What the kernel does

From `fs/fuse/{acl,dir,xattr}.c` and `fs/posix_acl.c`, and checked with `strace` of the mount on Linux 7.3:

| Fact | Consequence |
|---|---|
| With `FUSE_POSIX_ACL`, each permission check of a non-owner, root included, needs the access ACL, unless the group bits are 0. | It must come with the lookup, or each path component costs a second call. |
| The kernel drops its copy at a `getattr` and at the lookup of a cached name, but not at the lookup of a new name. | After a remote change and rename, an inode has its new mode and its old ACL. See [below](#new-names). |
| `getxattr` of an ACL uses the same copy. | `fgetxattr` on a descriptor shows the ACL of the last `stat` or lookup. Only an invalidation in every reply could prevent that, and it would discard concurrent attribute replies. |
| The file system applies the umask, inheritance, `chmod` and the set-group-ID rule. | The service does each in the transaction of the call. |
| An ACL whose mask is empty is ignored: a named user gets the bits of "other". | `CheckAccess` does the same. |
| One `ENOSYS` disables a call for the whole mount. | Other names get `EOPNOTSUPP`, from the thread that reads the request. |

## Storage

| Option | Verdict |
|---|---|
| Everything in the file's record | Each lookup and stored outcome would carry up to 64 KiB. |
| Everything under a separate key | Each permission check would need a second read, which the cache lease does not cover. |
| One key for each user attribute | A drain must move them all in one transaction, and a deletion needs a range, which cannot join a batch. |
| **ACLs in the record, and one key for the user attributes** | Chosen. A record grows by 13 bytes, and by 8 for each entry. |

The record has only the entries that the mask limits, and the mode has the other three. So `chmod`, the clearing of set-user-ID bits and the
verified opens needed no change, and the mode cannot disagree with the ACL. A change of either ACL increases `permission_version`, which already
refuses outdated reservations and delayed calls. User attributes have their own counter, so that they do not outdate reservations.

## New names

My first fix invalidated the inode in each lookup that showed new permissions. That also discards the lookup's own reply, and the kernel checks the owner and the sticky bit without a `getattr`.
A new owner's first `setxattr` or `chmod` then got a false `EPERM`. Now the mount invalidates a directory only if the owner and the sticky bit are the same. Otherwise the attributes expire at once,
so the permission check has the new ACL, and only a `getxattr` without a `stat` can show the old ACL, once.

For a regular file, the independent test found worse. After another host's append, the mount discards the `getattr` reply too, so the kernel kept the old mode: 27 of 1,082 calls after
a change of an ACL were wrongly granted or refused, and none of 3,529 after a `chmod`. The lookup now refreshes the inode through the hidden directory instead, which drops the ACL and sets the mode: 0 of 761.

Two of four seeds of the random test had shown such an `EPERM`, and still did afterwards. Their cause is the older invalidation in `DirectoryPermissions`, for a directory
that the host has used within 1 s: without it, both pass. See [the next section](#two-older-faults).

## Two older faults

The independent test found both with `chmod` and `chown` alone, also in 0.4.0.

| Fault | Cause | Fix | Before → after |
|---|---|---|---|
| While a host writes a file, or its size changes, the next `access` or `open` there misses another host's `chmod`. | The kernel discards the replies to both the lookup and the `getattr`. Only the next write refreshed the inode. | The `getattr` refreshes it first, once for each change. A first version did so only for open or written files, which left out a `stat` during another host's appends. | About 6% of the changes, or 0.3% with `stat` → 0 of 6,881 |
| The new owner of a directory gets `EPERM` from the first `chmod`. | The invalidation against older replies also discards the lookup's own, and the owner check sends no `getattr`. | A lookup that shows a new owner, group or sticky bit waits until the older replies have expired, at most 1.02 s, and repeats. A change through the same mount causes none, unless a concurrent lookup shows it first. | 30 of 30 → 0 of 32 |

For the second, an `ESTALE` reply would also get a new lookup, but the kernel then detaches the mounts on and below that directory.
The wait could be shorter if the mount tracked which threads have processed their replies. A second change during the wait [gave the `EPERM` again](bugs/second-change-of-owner-gives-eperm.md).

## Counts

200 files in a directory below the mount point, three servers, Linux 7.3 and coreutils 9.1, by users who do not own the directory. Each cell is before → after.

| Workload | Metadata calls | FUSE requests | Of those, `GETXATTR` |
|---|--:|--:|--:|
| 200 creates | 660 → 656 | 1,501 → 1,906 | 400 |
| 200 writes | 4 → 4 | 211 → 213 | 2 |
| `ls -l DIRECTORY` | 1,016 → 1,026 | 1,104 → 2,076 | 1,009 |
| `ls -l` in the directory | 611 → 614 | 647 → 890 | 244 |
| 200 opens | 457 → 456 | 2,752 → 3,350 | 600 |

The calls vary with the run time, because the mount point's attributes expire every 10 ms: a run that took twice as long had 709 for the creates and 549 for the opens.
The machine was too busy to time anything. A directory's `GETXATTR` is answered by the thread that reads it, and a file's by its shard.

## The second walk of `ls -l`

I expected ACLs to double the lookups of a listing, because `ls` stops asking a file system that has answered `EOPNOTSUPP`. So I built a table that answered the
walk of a `getxattr` from the same thread's preceding `stat`, after reading its system call from `/proc`. It cut the calls from 1,016 to 617, and in the directory from 611 to 408.

The guess was wrong for this kernel: without `FUSE_POSIX_ACL`, it already reported "no ACL", so `ls` already walked twice. I removed the table, because it let a query be 10 ms old.
It is `experiments/extended_attributes/repeated_walks.patch`.

Not measured: on Linux before 6.2, or with an `ls` that uses `listxattr`, the old answer was `EOPNOTSUPP`. There a listing should go from one walk to the two that it has here.
The `listxattr` of a file that has never had a user attribute uses the result of its own lookup.

## `stripeflow cp`

A copy with `-p` starts as 0600, because the source's group bits may be a mask. A replaced file keeps its ACL with its mode, for the same reason.
The mode is read again with the ACL, since that of a tree's listing may be minutes older.

## Tests

`ExtendedAttributeTest` runs 800 random calls by four users, alternately on two mounts and on the local file system, and compares each result and the trees.
The independent test compared 15,000 calls with ext4 under faults of the services and etcd, and covered drains, rebalances, restores and the files of 0.4.0.
