# Rebalancing without failing a descriptor

## Problem

Layouts are immutable, so added servers got no old data. The drain's seal and copy can move a file, but gives it a new id, and open descriptors then fail.
Nothing knows which files are open: an `open` is a lookup, and a `close` is not reported.

## Options

| Option | Verdict |
|---|---|
| Change the layout in place | Servers cache layouts for good, and a new member would lack the file's truncates and marks. |
| Skip files that were used recently | A race: an idle descriptor leaves no trace. |
| Register each `open` in etcd | Two more transactions for each file of every checkpoint, for a rare command. |
| Announce the move, and take silence for consent | A paused client loses its descriptor. |
| Every descriptor follows the move | The mount keys inodes, page caches, locks, watches and reserved versions by file id and server. Too many states to move. |
| Every client registers and answers | 20,000 ranks would each write to etcd, and each killed rank would block the command. |
| **Mounts register and answer; library handles follow** | Chosen. Mounts are few and long-lived, and a library handle has no state but its layout. |

`specs/rebalance.pml` has 16,069 states, and each of its seven weakenings fails. One of them passed until the model had a concurrent lookup by another thread.

## Measured

8 servers of 300 MiB at 63% and 2 empty ones, with 300 files of 3 KB to 12 MiB. A job on one mount kept 5 files open, and opened, verified and rewrote random ones. The command was killed, repeated and
cancelled, and repeated while a storage server and the metadata service were killed and started. That run took 35 s on a busy host, and left the servers at 46 to 51%. No call of the job failed, and its slowest round took 2.8 s.
A second mount verified every byte, and no copy was left.

## Costs

A mount writes one key at its start and deletes it at its end, and reads two keys every 5 s: 1,000 requests a second for 5,000 mounts. An unmount waits 1 s for a metadata service that is down.
A library call that fails with `ESTALE` or `EROFS` first asks the metadata service. A seal that yields lets one write discard a whole copy, so a file that is always being written never moves.

Files that span all servers can only move whole. To bring 8 servers at 80% and 2 empty ones within 5 points, 92% of the data must be copied, where moving single units would copy 20%.
Moving shards would avoid that, and was not built.
