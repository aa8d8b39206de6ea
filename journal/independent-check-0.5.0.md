# The independent check of 0.5.0

## Problem

The simulator and `stripeflow check` were written beside the code, so they share its assumptions. `check` also cannot drop unflushed data, and it steps clocks through a hook in the product.
This check was a model-run test by a tester that wrote none of the code. It recorded what clients sent and received from the unchanged programs, and compared that record with the [guarantees](../docs/guarantees.md).
Its recorder and checker extend those of an earlier independent test, use only the public interfaces, and are not in the repository.

## Method

| Part | Set-up |
|---|---|
| Cluster | Three etcd members, two metadata services, and 7 servers in 6 failure domains (`parity`) or 8 in 7 (`parity2`). Each host is a network namespace. All timeouts are the defaults. |
| Clients | Two mounts, each with one process under `run` and one without, and three processes with the C library, of which one has short timeouts and cancels its calls. Each has four threads. They share 36 files and 8 directories, and five files get most calls. |
| Checkpoints | Three rotate. 4 to 12 ranks on both mounts, with or without `run`, write a shared file or one each, after a removal, after a truncate or in place. Each is verified at once and again before its reuse, a shared one with a random rank count. |
| Record | Each call, before its start and after its return. Every 8 bytes of data name their write and offset, so a read is recorded as the writes that it returned. |
| Power loss | Every data directory and witness directory is ext4 on a loop device with a volatile write cache. A cut drops the page cache, and 10%, 50% or all of the blocks that the device had not flushed. The host is then silent. |
| Old and empty disks | A copy of the whole device from 50 ms to about 80 s earlier, or a new file system. Never more domains than parity covers, until the cluster reports full protection again. An emptied etcd member is replaced as in the runbook. |
| Clock steps | A preloaded library offsets the wall clock of one, some or all hosts by up to 400 days in either direction. |
| Other faults | Kills, clean stops and pauses; partitions in one or both directions; packet loss, resets and slow links; deleted indexes; cancelled drains. Two or three overlap, and each lasts up to 20 s. Every 75 s, the faults of servers stop until the cluster is healthy again. |
| End | The cluster must become healthy and return every byte. It must do so again after the loss of as many further domains as parity covers, pass a scrub, and free all space once the files are deleted. |

## The promises

| Promise | Rule |
|---|---|
| 1. An acknowledged write is durable and visible. | Each byte of a read is from a write that covered it, had started, and had not been replaced by an acknowledged one. The winner of concurrent writes does not change. |
| 2. A failed write leaves old or new bytes. | The same rule, in which a failed write never replaces one that started after its error. Bytes that a read has returned do not revert. An interrupted checkpoint is verified, repeated and verified again. |
| 3. Holes are zeros, and the size is exact. | Some order of the truncates and writes explains each size, short read and result of `SEEK_DATA`. No size falls without a truncate. A deleted file gives its contents or `ESTALE`. |
| 4. Overload delays calls and loses nothing. | No process exits by itself. Separately, 1,000 library clients wrote at once to six servers with 16 MiB of buffers each: no call failed, every byte matched, and no server exceeded 58 MiB. |
| 5. An unavailable server delays only the calls that need it. | Every call returns, and fails only by its own short timeout, a deletion, a lost lock or the death of its mount. Separately, with one server paused for 20 s and the failover off, 13,250 calls to the same file's other servers succeeded, each within 0.2 s. |
| Lost disks | The rules above, while disks are emptied or rolled back, also during a power loss of the whole cluster. |
| Appends are all kept. | Their ranges do not overlap, and reads return them. |
| Names and attributes change on every mount at once. | The creates, opens, renames, unlinks, lookups and listings of each directory are linearizable, and so are the calls on each file's extended attributes. A write changes the modification time, whatever the clocks do. |
| Locks are cluster-wide, and a lost lock stops its writes. | No increment of a counter under a lock is lost. |
| `run` reports failed calls. | A checkpoint job with a failed call does not exit with 0. |

## Whether the check can fail

| Planted fault | Result |
|---|---|
| 24 short records, each with one wrong reply | Each was reported, and each passed with the right reply. |
| `fdatasync` does nothing | Reported after the first power loss: the servers found records missing and refused to start. |
| An acting owner takes [rows of two groups](two-rows-on-servers.md#rows-of-two-groups) for a whole group, as before that fix | 806 writers that were cut off at random bytes did not reach this state. With a cut after exactly one row for each holder, 24 of 26 reads reverted after the second loss, and 0 of 58 on the real code. |

## What it found

Three wrong answers were fixed before the final run. None lost data.

| Wrong answer | Found by | Before the fix | After |
|---|---|--:|--:|
| [Two hosts' renames of one file both succeeded](bugs/rename-succeeds-twice.md) if the target had been replaced earlier | The record, once in 16,000 calls on names | 49 of 600 races | 0 of 300 |
| The same, if the source had a second hard link | Variants of that script | 15 of 1,200 | 0 of 600 |
| [A rebuilt shard returned zeros after an acknowledged write](bugs/load-without-delegate-hides-write.md), beside a paused writer, a stopped delegate and another silent server | Reading the first fix of that bug | 6 of 8 rounds | 0 of 8 |

The random faults never showed the third, which needs four events within 3 s.

Three earlier reports were the check's own mistakes. The recorder stored one call's errors as unsigned numbers. With write-behind, the rule for sizes did not allow that a mount shows its own buffered writes before other clients see them.
And a deleted file was still readable after 1.17 s, while a server was cut off from the metadata services. The promise allows 10 s in that case.

## The final run

Both ran side by side for 30 minutes on commit 62fd71f3. **Neither lost a byte or gave a wrong answer**, and both passed the steps at the end.
Two later commits changed the code: one for permissions on the mount, and the fix of the failed start below. The runs were not repeated on them.

| | `parity` | `parity2` |
|---|--:|--:|
| Recorded calls | 374,081 | 348,046 |
| Acknowledged writes | 73,066 | 68,159 |
| Reads, and their checked bytes | 147,648; 7.3 GB | 136,160; 6.9 GB |
| Size queries | 73,679 | 67,647 |
| Truncates and extensions | 3,149 | 2,825 |
| Appends | 6,554 | 5,966 |
| Checked calls on names and extended attributes | 31,021 | 29,146 |
| Increments under a lock | 1,937 | 1,675 |
| Calls that timed out or were cancelled on purpose | 8,707 | 9,683 |
| Checkpoints, and their written bytes | 252; 4.6 GB | 201; 3.4 GB |
| Restarts, and their verified bytes | 506; 9.3 GB | 399; 6.9 GB |
| Further calls of the checkpoints | 62,725 | 56,541 |
| **Faults** | 298 | 350 |
| Power losses of one, several or all hosts | 42 | 32 |
| Old disks of servers and etcd members | 14 | 22 |
| Empty disks and deleted indexes | 11 | 25 |
| Clock steps | 36 | 32 |
| Kills and stops | 89 | 79 |
| Pauses | 37 | 61 |
| Partitions and bad links | 64 | 90 |
| Cancelled drains | 5 | 9 |
| Slowest call, under overlapping faults | 68 s | 69 s |

The check's rules are stricter than the promises, and it made three reports:

| Report | Verdict |
|---|---|
| `parity`: an etcd member exited once at its start. | A bug. A kill while it received another member's log had left a socket file behind. The next start worked. A script failed in 2 of 2 runs, and in 0 of 2 after the fix. |
| `parity2`: one append gave `EIO`, after its mount had been paused for 10.4 s. | The mount had lost its lease, and with it the lock of the append. A fault may return an error, but the manual did not name this case. A script showed it in 1 of 6 pauses of 11 s, and in 0 of 3 pauses of 3 s. It is not fixed. |
| `parity2`: a deleted file was still readable after 1.11 s, just after an etcd member's restart. | Within the promised "about a second". The rule's limit was 1.1 s. |

## Earlier runs

These ran on earlier commits of the same day. They showed nothing but the findings above.

| Run | Calls | Faults |
|---|--:|--:|
| The set-up above, in five runs of 1 to 15 minutes | 452,000 | 355 |
| Rebuilds that start within seconds: `parity2`, and `parity` with a server that never returns | 221,000 | 245 |
| Narrow files under `rebalance` in a loop, which was itself interrupted at random and reported 61 moves | 96,000 | 36 |
| 256 servers in two pools, with one domain lost in each at once | 51,000 | 28 |
| Mostly calls on names, also with hard links and `RENAME_NOREPLACE`. In three directories, the search for an order gave up part way. | 116,000 | 186 |
| Write-behind on three domains; files that are open only for writing | 106,000 | 104 |
| 96 threads that create, rename and unlink the same names | 21,500 | 22 |
| `parity2`: 935 writers' calls that were cut off at a random byte, and then reads between losses | 17,000 | 48 |

While the machine's load average was about 140 on 32 cores, restoring full protection beside the clients took up to 205 s, for about 40 MiB on each server. The usual time was under a minute. We did not find out what it waited for.

## Not checked

- All hosts shared one kernel, one monotonic clock and a busy machine. No speed was judged, so "full speed" in promise 5 was not, nor was the time of a failover.
- etcd's own clock was not stepped. Client hosts were killed and cut off, but share the machine's kernel, so they lost no power.
- Flipped bits, torn 4 KiB blocks, hung or full disks, a full etcd, and more losses than parity covers.
- `--redundancy none`, restores of etcd, upgrades, completed drains and quotas.
- Mappings, `splice`, libaio and io_uring; the order of one client's asynchronous writes; buffers that change during a call; signals.
- Permissions, ACLs, keys and malformed messages. All clients ran as root.
- MPI-IO, HDF5, netCDF and Fortran programs. The checkpoints were plain `pwrite` and `pread` calls.

## Sanitizers and Linux 6.1

These ran the repository's own tests. Each covered only a part, for lack of CPU time.

| Run | Commit | Result |
|---|---|---|
| ThreadSanitizer: the mount's tests of creates, removals, attributes, listings, permissions and large calls | 450a5963 | 69 passed. |
| AddressSanitizer and UndefinedBehaviorSanitizer: the first 366 of 3,045 tests, mostly of whole clusters | 6ddf2243, before extended attributes | 364 passed and one was skipped. One found its fixed port taken, probably by Open MPI, and passed alone. |
| Linux 6.1.197 in QEMU without KVM: removals, attributes, listings, kernel caches, mappings and large calls | 450a5963 | 44 passed and 7 were skipped. |
| The same: appends, creates and holes, on a saturated host | 9a6b7d66 | 14 passed and one was skipped. Five failed and two exceeded 240 s. In the three failures that we read, the cluster had not started in time. These seven were not repeated. |
