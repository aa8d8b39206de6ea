# Commit records

## Problem

To [notice every rollback](bugs/short-rollback-undetected.md), a server published each flush in etcd before it acknowledged. A write has three flushes in
sequence, so it waited for three transactions. A lone 4 KiB write rose from 1.2 to 6.9 ms, strided writes on 64 machines fell from 57% to 32% of
the disks' rate, and a slow disk under etcd slowed every server.

## Options

| Option | Verdict |
|---|---|
| The holder of the parity is the only witness | A rollback beside an absent holder equals a crash, and nothing witnesses the parity. |
| Peers store the position of each flush | A second flush and round trip after each of the three. |
| Peers keep the position in memory | A power loss takes it. |
| One publication for each write, at its end | etcd stays in the path. It is now the fallback with fewer than three domains. |
| **The write's last record names the positions of the others** | Chosen. Nothing can witness that record, so it goes to three domains: one may be rolled back while another is absent. |

`specs/commit_records.pml` verifies it (32,125 states), and fails with each of seven weakenings.

| Detail | Reason |
|---|---|
| The store commits without waiting, and peer calls and replies wait for a publication instead | A pass frees old parity on a peer's answer. Holding back only those records would not do: the index applies them in order, and a listing shows clients' records too. |
| The query of a start fences the records that name earlier incarnations | A late record would acknowledge data that a rollback has lost after the check. The writer sends the data again, so each slice has its own record. |
| A record keeps one position for each incarnation of a server | A later incarnation's position says nothing of what the disk lost before it. |
| It names all members of a shared group | The parity is of use only with the other writes' fragments. |
| `none` uses three domains too | With two, a start would need every server, and one paused server would block it. |

It replaces the position peers that each server recorded in etcd, their file, the store's wait, the straggler detector's exception for etcd,
and the [omission of covered marks](size-marks-and-truncate.md#omitting-a-covered-mark), which no longer saves a flush.

## Result

16 servers and three etcd members in memory, `-O1`, 64 ranks under `run`, three alternating runs. The host had a load of about 100, and two runs
of one build differed by up to a factor of 1.9, so only the counts and the first row are firm.

| Workload | Before | After | Publications before | After | Bytes on disk before | After |
|---|---|---|--:|--:|--:|--:|
| One rank, 512 writes of 4 KiB; median in ms | 11.2, 6.4, 10.4 | 2.5, 2.2, 1.9 | 2,150 | 1 to 5 | | |
| Strided, 47,008 bytes, 192 MiB; MiB/s | 53, 157, 83 | 283, 185, 205 | 5,700 | 4 to 12 | 279 MiB | 314 MiB |
| A file each, 128 KiB, 192 MiB | 145, 300, 195 | 525, 390, 392 | 2,600 | 6 to 16 | 318 MiB | 319 MiB |
| A file each, 4 MiB, 512 MiB | 1,173, 1,211, 1,196 | 1,809, 928, 1,302 | 740 | 4 to 16 | 564 MiB | 564 MiB |

The remaining publications belong to background work. Strided writes take more bytes because shorter waits make smaller batches.

## Roofline, and what is left

A write takes five round trips and three flushes in sequence: two and one for the data, the same for the parity, and one each for the commit record.
The simulator gives the shares of 16 disks of 100 MiB/s, with 50 to 150 µs for each operation and no CPU time. The last columns omit the commit
record. That is wrong, but bounds what any design with two flushes can gain.

| Workload | Ceiling by the bytes written | Round trip of 0.1 ms | Of 3 ms | Two flushes, 0.1 ms | 3 ms |
|---|--:|--:|--:|--:|--:|
| One rank, 4 KiB | | 2.7 ms | 16.1 ms | 1.7 ms | 11.9 ms |
| Strided, 47,008 bytes, 256 ranks | 77% | 49% | 30% | 59% | 38% |
| A file each, 128 KiB, 128 ranks | 65% | 53% | 38% | 57% | 45% |
| A file each, 4 MiB, 32 ranks | 93% | 88% | 76% | 89% | 79% |

The ranks wait for their calls, and each of the three steps waits for a disk's current commit, so only a third of the ranks have data at the disks.
The target of 70% for strided writes needs more than the removal of one flush.

| Further step | Outcome |
|---|---|
| A shorter wait for a batch: half to an eighth of the time, a half or a quarter of the writes, at most 16 to 32 writes | 48 to 52% against 49%, and 29 to 31% against 30% at 3 ms, with up to 15% more bytes. Not kept. |
| Small parity inside its request | Not built. A holder measures the writer's age from its own `Ready`, so without one a delayed group has no bound, and passes could not fence it. |
| Small data inside its request | Not built, for the [earlier reasons](inline-writes.md). |
| Parity beside the data | Not built; see below. |

Parity could leave after the last `Ready`, since its members then have their versions. Their positions would be unknown, and a member may never
arrive, so the group must stay *pending* until its commit record exists. The record would then have to reach the holder, or name the group. Scans and
listings would ignore a pending group, but after the loss of a home they could not tell it from an acknowledged one whose confirmation is late, without
asking the three domains of the record. That changes the catch-up, the failover and the passes, for the last two columns above.

## What went wrong

| Observation | Cause and change |
|---|---|
| A read after a write took 3 ms longer while another write was stalled (simulator) | The confirmation waited for its batch, so the home asked the holder, and both published. A read now sends its home's confirmations first. |
| After a power loss, 160 files took 38 commits to check instead of under 8 | The home of a mark tells the others the file's coordinator, and it no longer had the mark. The marks of the first four rows go to it. |
| With three independently chosen servers and one slow disk, `none` reached 61 to 81% in the first seconds of eight seeds | With a random first server and its two successors, 78 to 82% in five. With parity, both give 55 to 69%, by the seed. |
| Without the positions in the record, the directed tests with parity still passed | They need the holder to be the absent server. They now try each, and the random runs stop the only holder of a rolled-back write. |

## Costs

- After a crash, a server waits while two other domains that stopped with it are absent, since only they may know of a rollback. Before, it served its own
  bytes. A drain of both ends the wait.
- A rollback of less than a heartbeat goes undetected if two further domains are rolled back with it. etcd used to reveal that.
- Without parity, a read or size query can show a write that is never acknowledged, and a rollback in that second can undo it unnoticed.
- Without parity, a write of one flow takes a second flush, on two other servers. It replaces the peer's file and the transaction.
- Under load, each call between servers waits for up to two publications. Fetches of fragments and parity do not.
