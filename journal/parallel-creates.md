# Creates outside the directory's lock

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
