# The history checker on real processes

## Problem

The simulator replaces the kernel, the file disk, RocksDB, etcd, the threads, the public API and FUSE,
and its oracle was written beside the code. An independent check had to cover those parts, be derived
only from the stated promises, run for 30 minutes, survive killed and paused clients, and run on a
user's cluster without harming it.

## Options

| Question | Option | Result |
|---|---|---|
| When to check | Log every call, check afterwards | Needs the data that was read: 1 to 4 GB a minute here. A digest cannot express "each byte is old or new", and a write of one byte cannot name itself. Not built. |
| | A model in shared memory, updated by the workers | A killed or paused worker would hold its lock. Not built. |
| | **One parent with a thread for each worker** | Chosen. Workers only execute calls, so a kill is just a failed call. Each call's interval widens by a socket round trip, which can hide a violation but never invent one. Read data crosses a socket once more. |
| Time | Clocks | Would allow files shared between hosts, but needs a bound on the skew. Not built: each host checks its own files, and `--keep` and `--verify` carry the expected contents to another host. |
| | **A counter for each file** | Chosen. Exact, and needs no clock. |
| Model | A linearizability search | Too strong, since writes are atomic only per byte, and exponential. |
| | **For each segment, the writes that may be visible** | Chosen. A write expires when an acknowledged one began after it ended. 200,000 random writes leave under 2,000 entries. |
| Partitions | Firewall rules or network namespaces | Need privileges, and affect the host. |
| | **A relay in front of each server** | Chosen. It also delivers blocked bytes after their sender has given up, which is the hard case of promise 2. It cannot cut a server's own connections to its peers. |

A truncate is modelled as a write of zeros up to infinity, and the size as one more register, so one
rule covers bytes, holes and sizes. A second rule was added: once a read has shown which of two
acknowledged concurrent writes won, the other must not return, for example after a rebuild.

## What it found

| Symptom | Cause | Fix |
|---|---|---|
| A server exited during a burst of 400 idle connections with a limit of 200 descriptors. | The accept loop handled `EMFILE`, but RocksDB then could not open a table file, which stops the store. | The listener leaves the highest min(1,024, limit / 2) descriptors free. |
| `fstat` on one mount returned a size from before another mount's acknowledged write: 5 times in about 4,000 size queries. | Each time a truncate was in progress on the same mount. `strace` showed the right size in the mount's reply: Linux 7.3 then reports its cached size instead. | The reply waits for the truncate, and the size is queried again. |
| Permanent `EIO` after one emptied disk, with handoffs. | The rebuilt home had an obsolete location record. Its revocation took the home's own loss for the loss of a parity holder, and marked the file as damaged. | The home does not count. |
| Permanent `EIO` on an intact server, after three disks were emptied in turn. | A dead location record outlived its delegate's repair, and was revoked during the next one. | Only a live record can mark a file. |
| No healthy cluster within 60 s, three times, with 4 KiB chunks on a busy machine. | Protection yields to clients, and its pauses were nested. | One pause for each coordinator. That configuration was not run again. |

The `fstat` fix leaves a window. The kernel sets its flag before it sends the truncate, so a reply
that is already on its way is still ignored. Refreshing the inode with a nested `statx` before each
reply whose size has changed would close it, at the cost of a thread and two more queries. A store
notification can raise the inode's size but not lower it. Neither was built.

These came from 76 runs of 60 to 90 s on a busy machine, with 684,000 calls, 5,600 faults and 126 GiB
checked; 9 runs failed. No run returned a wrong byte. After both `EIO` fixes, the configuration that
had exposed them passed 10 minutes: 70,688 calls and 423 faults, among them 16 emptied disks.

## Wrong guesses

- The stale size first looked like a lost size mark, or a race on the client's cached size. What
  pointed to the kernel was that the wrong value was always the last size that this mount had
  written, and that the library workers never showed it. Pausing one server, which blocks a truncate
  but not a size query, then reproduced it every time.
- The default mix of all 20 faults found neither `EIO`. Both needed handoffs and lost disks together:
  `--faults slow-server,empty-disk,kill-server --fault-interval 200ms --processes 16` failed in 2 of 3
  runs of a minute. A few faults at a high rate reach states that a broad mix does not.
- Both `EIO` cases appeared only in the last read, once the cluster was idle, because only then does
  a home pull its data back. So the check reads everything twice: during the last repair,
  and after it.

## Not covered

Flipped bits and power loss are left to the simulator and to directed tests. A library worker makes
one call at a time, so concurrent calls in one client are checked only through the mounts.

## The 30-minute runs

On one host, on commit 787fcab:

| Run | Minutes | Calls | Faults | GiB checked | Violations |
|---|--:|--:|--:|--:|--:|
| Parity | 30 | 295,472 | 1,164 | 81 | 0 |
| `none` | 30 | 298,868 | 1,316 | 83 | 0 |
| Handoffs and emptied disks | 10 | 70,688 | 423 | 19 | 0 |
| Two mounts (`--seed 13 --servers 4 --mount-count 2 --call-interval 20ms`) | 16 | 95,320 | 652 | 29 | **1, open** |

The violation is a size. A truncate to 6,109,489 ran for 6 s. During it, a write that ends at 6,214,361
returned, and then a write that ends at 6,608,486 began and returned. Afterwards the size was 6,214,361,
which no serial order gives. The likely cause, from the history alone: the truncate took its version from
the first write's last home before that write, and from the second's after it, so only the second mark
was clamped. A fix must make the truncate's versions a consistent cut, for example by taking them again
when the slowest server answered late. The check was left as strict as it was.

On separate machines, commit a2dad9c, 20 hosts checked 15,646 calls for 2 minutes beside a checkpoint of
4,000 processes, with no violation. The faults were a power loss of one server, a partition of a server and
a metadata host, and a power loss of all 64 servers. A 30-minute run on separate machines was started, but
the machines became unavailable before its result could be read.
