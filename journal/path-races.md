# Path calls that race another mount

## Problem

Six processes on two mounts that open one name with `O_CREAT` and unlink it got `ESTALE` from `open`.
A system call is several FUSE requests: `LOOKUP`, then `GETATTR`, `OPEN`, `SETATTR`, `READLINK` or
`CREATE`. If the name changed in between, the mount replied `ESTALE` so that the kernel would start
again. The kernel does that once, so two races in a row reached the program. `stat`, `chmod`,
`truncate` and symbolic links had the same fault when a name was replaced by `rename`.

## Options

| Option | Result |
|---|---|
| Keep deleted files for a few seconds | Makes the error rarer, not impossible, and delays every deletion. |
| Pin the file in etcd from its lookup on | Exact, but each unlink would have to read the pins. |
| Reply `ENOENT` | Wrong for a name that `rename` replaces: it always exists. |
| Always act on the file that the lookup found | Needs its size in every lookup, so `unlink` would wait for servers. |
| **Do that only in the second attempt** | Chosen. The first attempt is unchanged. |

After a reply of `ESTALE`, the thread's lookups also query the size, and save a snapshot. If the file
is then deleted, the call completes on the snapshot, as it would on an unlinked inode of a local file
system. A `CREATE` that finds a file opens it. The kernel skips the permission check and `O_TRUNC` for
such a reply, so the mount does both.

## What remains

Only the kernel can follow a symbolic link. If another mount creates one under the name between the
`LOOKUP` and the `CREATE` of both attempts, `open` returns `EEXIST`. A snapshot needs the size within a
second, so with the servers down the second attempt can still get `ESTALE`.
