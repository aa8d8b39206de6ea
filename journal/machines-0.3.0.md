# Failover and the host engine on 64 machines

The hardware is [below](#hardware-and-method). Rates are MiB/s through `run`, from single runs. This entry has the
intermediate and the bad runs, and what each taught.

## Healthy runs

| Commit | 4 MiB write, read | 1 MiB shared | Strided 47,008 B | Slowest of 4,000 creates |
|---|---|---|---|--:|
| 9275fa7, with the host engine | 5,790, 5,938 | 5,376, 5,442 | 1,712, 3,697 | 9.9 s |
| 8fcb456, also with shared parity, read-ahead and the disk scheduler | 5,943, 6,234 | 5,244, 5,921 | 2,485, 4,076 | 7.6 s |
| ededebb, with concurrent creates and small writes on several loops | 5,726, 6,210 | 5,461, 6,189 | 2,155, 4,289 | 2.3 s |
| The same with six servers on overloaded hypervisors | 5,020, 4,715 | | | 5.7 s |

The ededebb rows ran on other machines than the earlier ones, beside 150 to 250 cores of other tests, so they do not separate the code from the hardware. The
steady write rate was 6,180, and much of the loss is in the tail, above all in the strided run, whose steady rate was 2,850 and whose tail took 6 s.
Of the six machines that we replaced, one had lost 179 CPU seconds to its hypervisor in eight minutes. The restart reconstructed nothing around it.
Removing the 4,000 files through one mount took about 200 s, or 50 ms each, with three metadata services; we did not find out why.

The earlier healthy runs handed off no byte, against up to 1.6% in 0.2.0, without a change to the detector. The likely cause is that a
server now has 80 connections instead of 4,000. The strided rate between the opens and the tail is 3,200, half of raw.

The second run that "did not end" in 0.2.0 was probably its cleanup: with 16 servers on b6706a2, one mount took 100 s to unlink
1,000 files, one at a time under the kernel's directory lock. These runs removed each checkpoint with `stripeflow rm -r`, in 2 s.

## A lost server

| Commit | Fault | Slowest call | Observed |
|---|---|--:|---|
| b6706a2, 16 servers | Power loss | 15.2 s | Then 1,250 to 1,370 of 1,470 |
| 9275fa7 | Power loss | 16.8 s | Then about 5,750 of 6,000. The degraded restart gave 4,975. |
| 8fcb456 | The machine is destroyed | **63.3 s** | Most hosts resumed after 14 s, but some stalled until their connections timed out. |
| Clients on 6fe6c33 | The machine is destroyed | 17.5 s | |

A host that has lost power still answers with resets here, and a destroyed one is silent, so only the second kind showed the
stall. The simulator had found its cause minutes earlier, in 1 of 108,000 seeds: a client stopped refreshing its view if the server
answered one request after a probe had started. Test silent failures, not only refused connections.

| Rebuild | MiB/s |
|---|--:|
| 16 servers, idle, b6706a2 | 40 |
| 64 servers, idle, 4,000 files, 9275fa7 | 24, falling to 14 |
| The same with 128 files in progress, 8fcb456 | 35 |
| 12 servers on 6 hosts under `check`'s overwrites, 8fcb456 | 0.3 to 0.4 |

The last row was a defect. After one host was destroyed, one shard took 133 s for 53 MiB, and the other had rebuilt 75 MiB after
265 s. No call failed, but the cluster stayed unprotected. On one host, such a rebuild had not ended after 192 s, and ended within 1 s once
the workload paused, so it is starvation. The suspect, from reading: `PassScheduler::WaitForSlot` is not FIFO and runs under the scope's
lock, so a repair can wait behind a reclamation pass that never gets a slot.

The starvation was confirmed and [fixed](repair-under-load.md). On ededebb the idle rebuild ran at 70 MiB/s (1,207 MiB in 17 s), and at 2 to 3 during a
restart or a checkpoint, whose steady rate was about 5,900 against 6,180 without a fault.

### Earlier losses

On 8fcb456 with 250 GiB, three machines were destroyed in turn, each after the previous one's rebuild. The clients ran 6fe6c33.

| Case | MiB/s | Slowest call, s | MiB/s after the failover |
|---|--:|--:|--:|
| Second loss, during a restart | 4,542 | 23.2 | about 5,700 |
| Third loss, during a checkpoint on 62 disks | 4,573 | 17.5 | about 5,500 |
| The 61 other servers are killed and started in turn, 3 s apart: checkpoint | 4,300 | 40.3 | |
| The same, during its restart | 2,831 | 10.4 | |

The [causes of the two slowest calls](failover-latency.md) were fixed, but not measured on machines again.

## Restart from arrays

| Commit | Case | MiB/s | Of raw |
|---|---|--:|--:|
| b1872ef | 4,000 readers; capped before the start | 3,918 | 61% |
| b1872ef | 3,040 readers after the rewrite | 2,394 | 37% |
| 8fcb456 | 4,000 readers; capped after the write | 5,194 | 81% |
| 8fcb456 | 3,040 readers after 65 s of idle time | 2,087 | 33% |
| ededebb | 4,000 readers; capped after the write; 24 calls each | 5,879 | 92% |
| ededebb | 3,040 readers after every server had reported the end of its rewrite | 1,680 | 26% |

The guest splits a request at about 256 KiB, so the first runs of 320 KiB cost two operations each, and a rewrite that started after
2 s of idle time ran in the gap before the restart. Both were changed between the commits. In the fourth row, nobody checked that the
rewrite had ended, and its flat rate is close to one operation for each unit. The model in virtual time predicts 81 to 90%, so it lacks
something that the machines have. The split was later [refuted](restart-layout.md#on-machines), and we blamed the fourth row on a rewrite that had not run.

The last row shows that this was not enough. Each server completed 400 reads of 64 KiB a second, read 1.4 disk bytes for each byte served, and had about
200 active reads. Four servers with 80 mounts had given 74 to 88%, so that setup is too small a model as well. We then found [two causes](restart-layout.md#why-64-machines-gave-26).

## Against 0.2.0 on one host

32 cores, 16 disks of 100 MiB/s, 256 processes, parity; three alternating runs of each release.

| Workload | 0.2.0 | 8fcb456 | Median |
|---|---|---|--:|
| C API, flash, 1 MiB, write | 1,390, 1,389, 1,390 | 1,392, 1,351, 1,396 | +0.1% |
| Its restart | 1,553, 1,569, 1,543 | 1,546, 1,544, 1,542 | -0.5% |
| Flash, 16 MiB, write | 1,408, 1,436, 1,476 | 1,456, 1,436, 1,442 | +0.4% |
| Its restart | 1,557, 1,595, 1,574 | 1,536, 1,548, 1,544 | -1.9% |
| Array, 16 MiB, write | 1,436, 1,472, 1,443 | 1,424, 1,441, 1,421 | -1.3% |
| Its restart | 1,578, 1,554, 1,546 | 1,487, 1,573, 1,579 | +1.2% |
| `run`, shared, 1 MiB, write | 1,367, 1,379, 1,378 | 1,370, 1,368, 1,369 | -0.7% |
| Its restart | 1,504, 1,555, 1,443 | 1,587, 1,572, 1,576 | +4.8% |
| `run`, 1 KiB to 8 MiB, write | 1,375, 1,397, 1,407 | 1,402, 1,400, 1,401 | +0.3% |
| Its restart | 1,471, 1,557, 1,486 | 1,582, 1,580, 1,573 | +6.3% |
| `run`, strided, write | 356, 590, 600 | 406, 459, 369 | -31% |
| Its restart | 745, 884, 873 | 1,459, 1,438, 1,447 | +66% |
| `dd bs=8k` through the mount, MB/s | 24, 29, 27 | 181, 185, 175 | 6.8x |
| 2,000 unlinks, s | 18.9, 16.8, 15.1 | 13.9, 14.0, 13.9 | -17% |

The strided write has 1.20 disk bytes for each byte instead of 1.87, and 6.3 server CPU s/GB instead of 15.5, yet it is slower.
Sharing parity puts all of a file's small writes on one event loop of the mount, which [saturates](small-writes.md). That does not
show with 50 ranks on a host, and does with 256.

## Random seeds

The simulator found faults at 1 in 5,000 to 20,000 seeds after the few hundred that each change had passed, so 100,000 need a machine farm
and several rounds.

| Commit | Seeds | Failed | Kinds |
|---|--:|--:|---|
| d277b54 | 15,600 | 3 | A size that changed between two reads; two faults of the harness |
| b1872ef or soon after | about 70,000 | 10 | A log cut inside a header, wrong sizes, needless failovers, a timeout on a full disk, the harness |
| 08ff1ec | about 48,000 | 3 | Tombstones lost with a whole domain; two that resembled the previous round's |
| 8fcb456 | 108,000 | 5 | A spurious `EIO` from an acting owner (3), the stall above, needless damage marks |
| 6e83d0d | 101,520 | 3 | Segments of an abandoned branch of the log (2); damage marks from a superseded process |
| ef6a8e7 | 101,500 | 1 | A failed write's [size mark](size-mark-replication.md) on one server |
| 3dca039 | 108,000, and part of 36,000 with the failover focus | 1 | The same |
| e8ca279 | 49,000 | 0 | |
| 5bd9e54 | 42,000 | 1 | An idle client that was slow to find the acting owner |
| 9311865 | 79,800 | 3 | Two jobs that ended as if finished; a handed-off fragment without a possible holder |
| ededebb | Stopped early | 5 | Parity that a truncate's purge left behind, from a fix of the hour before |
| 89e87f1 | 100,800 | 1 | Parity that was never freed (seed 116241384, failover focus) |
| 99355d0 | 100,800 | 1 | **Open:** older bytes after a loss beyond parity |

In `simulate --focus failover --replay 126482731` on 99355d0, call 542 reads write 370 where the acknowledged write 434 should be. Write 434 overlapped a lease expiry
of server 3, server 2 was then lost, and server 1's disk was wiped. Other reads of that range fail with `EIO`, as promised. The cause is not known.

The wrong size of the second round was a truncate that committed during a catch-up scan, fixed in ef6a8e7.

Three gaps that we had found by reading were all real, and each was reproduced before its fix: segment boundaries that `LogVerifier` did not compare,
damage marks from a superseded process, and a scan that waited for an absent disk because of a repaired peer.

## The published figures of 0.3.0

### Hardware and method

| Role | Virtual machines, 2 cores each | Notes |
|---|--:|---|
| Storage | 64 | ext4. The hypervisor caps each disk at 100 MiB/s, so *raw* is 6,400 MiB/s. An *array* also has a cap of 400 IOPS. |
| Metadata | 3 | etcd and `stripeflow meta` |
| Clients | 80 | One mount and 50 processes each, under `stripeflow run` |

Round trips take 2 to 3 ms. Traffic crosses tunnels that use the machines' own cores, and processors differ by up to
a factor of 2. Settings are the defaults, with parity, which limits a write to 97% of raw, except for `--rebuild-delay 30s`.
Figures are from commit ededebb, and are single runs unless stated. No call failed, and every restart verified every byte that it read.

Six servers' machines were replaced beforehand, because their hypervisors withheld CPU time. With them, the checkpoint
reached 78% of raw and the restart 74%.

### Checkpoint and restart

A file for each process, 4 MiB calls, 156 GiB, three runs back to back. The servers were not restarted before a read;
their caches hold 5% of the data.

| Phase | Median MiB/s | Worst | Of raw | Call p50, p99, maximum, s | Slowest open, s |
|---|--:|--:|--:|---|--:|
| Checkpoint | 5,726 | 5,481 | 89% | 2.6, 3.2, 5.0 | 2.3 |
| Restart | 6,210 | 6,180 | 97% | 2.5, 3.0, 3.9 | 0.9 |

Between the opens and the last hosts' tail, the checkpoint runs at 96% of raw. The targets are 90% for the whole checkpoint and 2 s for
the slowest open, and **it misses both**. `stripeflow rm -r` removes the 4,000 files in seconds, but one process needs over three
minutes through a mount.

| Restart of 375 GiB | MiB/s | Of raw | Target |
|---|--:|--:|---|
| Started 2 s after the servers, which had all lost power | 6,232 | 97% | 90%: met |
| Array, 4,000 readers; the cap appeared just before | 5,879 | 92% | 90%: met |
| Array, 3,040 readers, after 120 s of idle time; stopped halfway | 1,680 | 26% | 80%: [**missed**](restart-layout.md#why-64-machines-gave-26) |

### A model's calls

One shared file unless stated. The times include the opens, which take up to 1.2 s, or 3.3 s with many files.

| Calls | Seconds | Write MiB/s | Of raw | Read MiB/s | Of raw | Target |
|---|--:|--:|--:|--:|--:|---|
| 1 MiB | 37 | 5,461 | 85% | 6,189 | 97% | 88%: **the write misses it** |
| 1 KiB to 8 MiB, unaligned | 15 | 5,325 | 83% | 5,958 | 93% | |
| The same, to 4,000 files of Zipf-distributed sizes | 23 | 5,147 | 80% | | | |
| 47,008 bytes, strided | 28 | 2,155 | 34% | 4,289 | 67% | Write 60%: **missed** |

### A lost machine

One server's machine was destroyed 14 s into a checkpoint of 195 GiB, and nobody intervened.

| Case | MiB/s | Slowest call, s |
|---|--:|--:|
| That checkpoint | 4,397 | 15.2 |
| Its restart, without that server | 6,042 | 3.8 |
| A checkpoint of 98 GiB during the rebuild | 5,162 | 4.7 |

![Throughput across a failure](images/failover-0.3.0.png)

The plot spreads each call's bytes over its duration, so it can briefly exceed the caps, and does not fall to zero while
calls wait. The rebuild onto idle survivors runs at 70 MiB/s, which **misses** the target of 90, and at 2 to 3 MiB/s while a job runs.
A loss during a restart and a rolling restart were last run [on an earlier commit](#earlier-losses).
