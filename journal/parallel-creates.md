# Creates outside the directory's lock

The first design, under `run`, was [removed](exact-calls.md). [The second](#the-second-design-on-the-mount-alone) is current.

## Problem

The slowest of 4,000 creates through `run` took 7.6 s on 80 hosts, and 1.3 s through the C API. We suspected conflicts
between the hosts' transactions. There are none, and 12 hosts with the same 50 ranks each show the same time. The kernel runs
a host's creates in one directory one at a time, and each held the lock for 130 ms: the first ranks are already writing, and
the rest wait for a link and a CPU that those writes saturate.

## Options

| Option | Outcome |
|---|---|
| The preload library asks the mount to create the file | Any program could send that ioctl, and so pass a read-only bind mount or a security module. |
| The mount answers the create at once, and commits later | The reply needs the file's id and layout, and `O_EXCL` could fail after `open` has returned. |
| `ESTALE` to release the lock, and a wait in the kernel's second path walk | The kernel retries once, and path races need that retry. |
| **A first `open` that the mount fails, and an ioctl that creates what that request described** | Chosen. The kernel makes every check, and no step under the lock leaves the host. |

The sequence is in `src/mount_protocol/create_protocol.h`. A thread that is alone in its directory makes an ordinary create.
Threads that open one new name wait outside the lock until the first has created it.

## Results

`bench --processes 600 --transfer-size 4MiB --total-size 4800MiB` on 12 hosts with one core each, 8 servers capped at 100 MiB/s, and
3 metadata hosts. The slowest open, in seconds. The first three rows ran alternately, and the last one afterwards on the same machines.

| Interface | A file for each rank | One shared file |
|---|---|---|
| `run`, with a library that leaves `open` alone | 7.9; 6.0; 6.5 | 2.7; 3.0; 3.1 |
| C API | 0.33; 0.44; 0.42 | |
| First version: no round trip under the lock | 5.2; 3.9; 4.0 | 1.5; 1.7; 2.3 |
| **Second `open` without `O_CREAT`**, and the directory's attributes from the namespace loop | 0.79; 1.28; 0.84 | 1.9; 2.0; 2.2 |

## What failed

- **Wrong guess: the round trips were the whole cost.** The first version repeated the `open` with `O_CREAT`, and the mount answered from
  memory. But that reply needs a handle from the file's event loop, and the directory's attributes came from another such loop. Both were
  busy with data, so each rank still held the lock for a turn of each.
- That version also told the thread that its new file was absent. If another process had found the file by then, the kernel detached
  its entry, and the mount had to lower the size of an inode while it held the directory's lock.

## The second design, on the mount alone

With a witness flush in each change, the slowest of 4,000 opens took 28 s on 64 machines. The service's metrics showed 2.5 lookups and one create
for each file, and 3.3 to 4 etcd transactions that no two creates of a host shared. One lookup and the create were under the lock, and
together need about eight network round trips and a flush. The roofline is the lock's hold time with local replies only: three FUSE requests.

| Option | Outcome |
|---|---|
| Guess `ENOENT` for the lookup if `/proc` shows `O_CREAT` | Wrong. The name may be a directory on the way, and on a read-only bind mount an existing file would give `EROFS`. |
| `MKNOD` in place of `CREATE`, so that the open is outside the lock | The request has no `O_EXCL`. |
| **Answer `CREATE` with a reserved id, and wait for the commit in the `GETATTR` that follows** | Chosen; `specs/deferred_create.pml`. The id comes with the lookup, and is valid until the membership changes. |
| **Look the name up during the path walk's request for the directory** | Chosen. Without it, each create holds the lock for a lookup. |
| **No size query in that `GETATTR`, however late** | Chosen. After 10 ms, a new file used to ask all its servers. |
| **No backing file for a write-only create** | Kept, since it removes two requests. It gave no measurable gain: 543 against 603 files a second. |
| Delay the return of committed opens while 64 others queue, so that their data does not slow the lock | No measurable gain: a slowest open of 2.4 and 2.8 s against 1.9 and 2.2 s, at different times. Removed. |
| At most eight concurrent reads of `/proc` for the ranks' first calls | As many threads as before (302 against 288). Removed. |
| Release the lock of an unlink or rename with `ESTALE`, and report its commit in the kernel's retry | Not built. The retry fails if the directory has been renamed meanwhile, although the change was applied. |

Two mounts, 16 servers, 3 services and 3 etcd members in memory, built with `-O1`, on 32 cores at a load average of 100 to 200. The builds
alternated, and the later one has other changes too. The parts were not measured separately.

| Workload | Before | After |
|---|---|---|
| 64 threads, empty files a second | 74; 124 | 543; 850 |
| 64 threads, files of 3,901 bytes a second | 63 | 290 |
| Slowest open of 512 ranks that write 1 MiB each, s | 7.0; 5.9 | 1.5; 1.4 |
| 64 threads create, write, sync and rename, files a second | 25 | 54 |
| 64 threads open existing files with `O_TRUNC`, files a second | 248 | 256 |
| `rm -r`, files a second | 89; 70 | 59; 73 |

A trace of the requests, from before the check below was added, showed the lock held for 0.18 ms for each create. The threads then wait for three or four
serial calls of 5 to 15 ms on that machine. With data in flight, `CREATE` waits for the file's event loop, for 1.5 ms on average.

A rename now sends the version that the kernel's lookup found, and the service compares the records that it has just read. Its two
lookups and its commit stay under the lock, as do an unlink's lookup and commit. Neither has a later request that could report an error.
So 500 unlinks a second need a commit, its log position and its witnesses within 2 ms. The release of the orphan is a second transaction in the background.

### A prepared lookup answered a later call

The first version trusted the prepared result for the thread's next lookup. But a walk can end without that lookup: through a symlink that leaves the
mount, or at a directory with its parent's name. A later `open` then followed a replaced symlink, and a `stat` missed a file. No request marks the
end of a system call. So each use now reads the thread's call again, and needs an `open` with `O_CREAT` and the same path. Only an absent name is
answered, which leads to a create whose commit finds any newer file. The price is two more reads of `/proc` under the lock, and a second lookup for an existing file.
