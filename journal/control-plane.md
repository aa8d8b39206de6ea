# Keeping leases and witnesses out of other queues

## Problem

An independent model-run test found that a slow disk under etcd's leader, or one client's creates, left under 30% of the write rate and delayed the renewals of leases.
A create also waited for flushes on storage disks that were busy with a checkpoint.

## The witnesses' flushes

A save is one sector, so its roofline is one flush of an idle disk. On a busy disk, its write and its flush each wait for a commit of the log, which takes up to 100 ms.

| Option | Outcome |
|---|---|
| An I/O priority for the saving thread | Not built. Volumes with a quota, and NVMe without a scheduler, ignore it. |
| Hold the log's next commit during a save | Not built. The save still waits for the running commit, and serial creates would take the bandwidth of seven servers, which sets the pace of every stripe. |
| Witnesses on the metadata hosts | Rejected. A snapshot of such a host rolls back the witness with etcd. |
| Save only on the system disk | Rejected. It can be slower than an idle data disk, and a reinstalled host would forget everything. |
| **Save on both, and answer after the first** | Chosen. The data directory lags by at most two of its own saves. |

Serial creates through the C library, with four servers capped at 20 MiB/s on a loaded machine. Each value is the median of 4 s, in three alternating runs:

| | Data directory only | With `--witness-directory` |
|---|---|---|
| Idle disks | 16, 15, 14 ms | 13, 12, 11 ms |
| During a checkpoint | 58, 90, 90 ms | 14, 13, 11 ms |
| That checkpoint of 448 MiB | 7.9, 7.7, 7.5 s | 7.7, 7.9, 7.8 s |

It costs a second write for each save. `cluster up`, and servers on metadata hosts, do not set the option, because their other disk is etcd's.

## Heartbeats

They shared the queues of users' calls, and each took three transactions unless another one happened to arrive with it. They now have a `BatchingStore` of their own, and wait for a round.
A timer in the store would have delayed each of the three steps, and servers that synchronize themselves would need a common clock.

In the simulator, 256 servers caused 766 transactions a second before. `MetadataOverloadTest` now limits them to 112, for three services; the count no longer grows until a round exceeds a batch of 256.
With transactions of up to 100 ms beside 2,000 creators, a heartbeat took 340 ms on average, and now takes less than the 300 ms of its own three transactions. A heartbeat waits up to 100 ms for its round.

## A slow leader

The latency of transactions does not show which disk is slow, so the services compare the members' own totals of flush time, from the metrics that they already fetched for the quota.
They need two intervals of 5 s, since a transfer is an election, and delays names until the next heartbeats.

With the leader's disk capped at 50 IOPS, the leadership had moved after 20 s, and a checkpoint then ran at 99 MiB/s, against 92 MiB/s with healthy disks (one run each).
