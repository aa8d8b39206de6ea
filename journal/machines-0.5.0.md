# Release 0.5.0 on 107 machines

## Questions

One host cannot answer these. Its 32 cores saturate before 64 disks do, its round trips take microseconds, and it has no silent peers.

1. With round trips of 3 ms, do commit records and concurrent creates bring 4,000 ranks back to the rate of 0.3.0, and how long do their opens take?
2. Does the failover timeout of 3 s fire on saturated machines that are healthy? How long does a destroyed host delay a checkpoint?
3. Do 256 servers in pools, 20,000 ranks and 100,000 files keep that rate? Does a slow etcd disk matter?
4. Does `parity2` fail no call when two hosts are destroyed at once?
5. Did the fixes on loop devices cure the restart from arrays, which four machines never reproduced?

The smallest cluster for them has 64 storage hosts, the width of a file, and enough clients to saturate their disks: 40. Nine machines rehearse the scripts first.

A second cluster asks whether the fixes below, and those of [the opens](open-storms.md), hold on machines: the slowest call of 20,000 ranks after a loss, the removal of 100,000 files, and a slow etcd
without that removal. It adds the cases that the first left out: two losses during a restart, and 512 servers.

## Both clusters

The method is in [Scale](../docs/scale.md), which reports the second cluster. The first ran 9a6b7d6 with `--rebuild-delay 30s`, on other machines, so the columns do not separate the code from the hardware.
Both with the rehearsal took 300 core-hours. Rates are percent of raw, as write / read. The column for 0.4.0 is from an earlier day.

| Workload | 0.4.0 | First | Second |
|---|---|---|---|
| A file each, 4 MiB | 83, 87 / 97 | 86, 88, 88 / 96, 94, 94 | 84, 89, 90 / 79, 88, 89 |
| Its slowest open, s | 28, 27 | 3.0, 2.6, 1.8 | 3.8, 2.5, 3.3 |
| Shared, 1 MiB | 79 | 81 / 92 | 78 / 81 |
| Strided | 32 / 62 | 43 / 70 | 25 / 63 |
| A file each, 128 KiB | 32 | 38 / 87 | 39 / 86 |
| 256 servers | 84 / 86 | 81 / 81 | 85 / 90 |
| 20,000 ranks; slowest open, s | 16; 79 | 60 / 51; 8.5 | 70 / 42; 8.0 |
| `parity2` | | 72 / 89 | 84 / 85 |
| Unlinks a second through one mount | | 20 | 46 |
| 100,000 files, s | | 78 | 98 |
| 8,000 such files in one directory, s | | 29 | |
| A host is destroyed, 4,000 ranks; slowest call, s | | 83; 11.7 | 83; 20.9 |
| The same with 20,000 ranks | | 53; **49.5** | 82; 17.7 |
| Two hosts with `parity2` | | 70; **35.5** | 85; 17.1 |
| A checkpoint during the rebuild | | 76 | 72 |
| etcd at 50 IOPS | | **The opens fail** | 24 |

A first run of 48,000 MiB on the new first cluster gave 84 / 89%. The array's checkpoint was written at 57% of 6,400 MiB/s: the median rank ended after 70 s, and the last after 105.

The failover timeout never fired on a healthy server, although hypervisors withheld up to 65% of a machine's CPU time for many seconds, and hundreds of renewals failed while etcd was slow.

## Three defects

### The purge of deleted files was quadratic

After `rm -r` of 104,000 files, every server's index thread was saturated for two minutes. Six of 64 servers then gave up their shards, because they "stalled" more than their peers, and the cluster was
not healthy until 80 s after the end of the cap on etcd. That cap had begun meanwhile, so we first blamed it.

The purge searched the index for the next deleted file. That key is usually still in the [write buffer](index-buffer.md), so RocksDB stepped over the tombstones of all earlier ones to the end of the key space, once for each file.
That scan was 89% of a server's profile. The list is now in memory, and is read once at the start.

| | Before | After |
|---|--:|--:|
| One host, 50,000 files: CPU s of a server | 18.5 | 2.4 |
| Machines, 104,000 files: load of the median index thread | 96% | 9% |
| Time from the end of `rm` until the space is free | Over 22 s | Under 1 s |

### Fenced writes waited for the acting owner's loads

With 20,000 ranks, the failover took 4.5 s, but a few thousand calls then trickled out for 25 s while the disks were idle. The metadata services had seen 20,000 lookups within 6 s: each acting owner was loading its 5,000 files from 63 peers,
which took 30 cores for 40 s.

A write needs no load, and a delay of 15 s in each load did not show in a small local run, so we nearly dropped that suspect. The exception is a write whose data the lost server had acknowledged, and whose parity arrives after the
holders have raised their fences. It pins its members, and the acting owner looked the fragment up. With queues of 5 s, that is most calls in flight. The client never uses that answer, since the incarnation differs, so the acting owner now skips the lookup.
The slowest call fell from 49.5 to 17.7 s, against 14 s without a loss. With `parity2` it fell from 35.5 to 17.1 s, but the first run also had a server that was short of CPU.

The loads themselves remain. Reads need them, which is the likely cause of the 46 s in the following restart.

### Copies of slow transactions

At 50 IOPS, etcd makes about five flushes a second here, and a transaction took 0.8 to 1.6 s. A service sent a copy to the next member after 400 ms, and gave up the first attempt after 1 s.
The copy of an applied write fails its comparisons, so writes looked like conflicts and started again. Opens failed with `EIO` after 2 minutes, the longest that a client repeats a mutation.

Both delays now grow with the last write's latency, by at most 1.6 s. On one host with etcd on loop devices of 25 IOPS, the services finished 8 calls for creates in 40 s before, and 1,199 after, copies included; neither run ended in that time.
On machines the checkpoint now ends, but that run also lacked the preceding removal, and had the [cheaper failed batches](open-storms.md#a-failed-batch).

**This was not solved in that release; see [the later work](slow-etcd.md).** Heartbeats still took 10 to 15 s, and servers logged 613 failed renewals in four minutes. A server sends a copy to the next service after 750 ms, the copies conflict on its lease's key, and it discards a reply after 5 s.
The same adaptation in the metadata client is the next step. Even without copies, three transactions in sequence must take under half of a lease.

## The remaining misses

| Target | Roofline and profile | Next step |
|---|---|---|
| 4 MiB calls | Parity allows 97%, and the middle of the run has 96%. The opens and the tail cost 2 to 4 s of 28, so the target needs 1 s, or a longer checkpoint. | Fewer round trips in an open |
| Strided and 128 KiB writes | 60 and 63% while all clients write; 128 KiB calls then saturate the disks. The median strided rank ended after 16 s, and the last after 39. In that tail, the busy clients were losing up to 60% of their CPU time. A typical client's mount used 0.3 cores, and its tunnel as much, with a flat profile. | Machines with cores of their own would show what is left. |
| Restart from arrays | The disks made 400 operations a second for 87 MiB/s and read 1.02 bytes for each byte, so both defects of [0.3.0](restart-layout.md#why-64-machines-gave-26) are gone. The last 32 s of 102 belonged to a few such clients. | The same |
| 256 and 512 servers | Two pools of 32 hosts need 6% of parity, so the ceiling is 94%. In the middle of the run the disks wrote at 98% of their cap. The servers of a machine share that cap, so typically one of them counted as slow, and 4% of the bytes were handed off. | |
| 100,000 files | About 1,000 files a second, with ten lookups for each. In the second cluster nearly all mounts had chosen one service, whose process used 80% of a core. | Spread the mounts, and [fewer lookups](open-storms.md) |
| The slowest call | It is 2.5 times the median without any fault. From reading: a call that has waited for one server's staging limit can go to the end of another's queue. That may also explain the 20.9 s after a loss, when the disks had paused for only 3 s. Not tested. | One order for all waiters |
| Rebuild beside a job | 794 MiB in 147 s, or about 25 files a second with 128 in progress. Each pass involves all 64 servers for four fragments, and their CPU time rose by a third to two thirds. Large files were not measured on machines. | Passes over many files at once |

`bench` also took 20 s to start a restart of 4,000 ranks, and 100 s for 20,000, since it opened each host's files one by one to drop their cached pages. That is concurrent now. It was never part of the reported time.
