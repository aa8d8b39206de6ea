# Restarts of thousands of readers from arrays

## Readers in the writers' order

The store sorted its reads in log order, but saw only the 896 oldest flows, because a flow took a buffer first. Of 4,000
neighbours it knew a fifth. A small read now waits in the store without a buffer, and takes one when its data is in the cache.
It is overdue only after two passes over the queue, where 500 ms had broken the sweep.

In the virtual-time model, 4,000 readers of 20 times the cache reach 99% of an array. With a limit that appears after the start
they reached 91%, and 96% once the flows that were already queued for buffers went back to the store. On flash, 3,040 readers
reach 100% and read 1.000 times their bytes.

## Other readers

| Layout | Cost to the write | Verdict |
|---|---|---|
| Write each file's units in place | 14 of 100 MiB/s ([log-store.md](log-store.md)) | Rejected |
| A larger stripe | None, but a call touches fewer servers, which widens its parity | Left to the user |
| Rewrite file after file when idle | None | Not built: its reads never merge, and no segment dies before the end, so it needs twice the space |
| **Follow the log, and move each fragment with the rest of its aligned 256 KiB** | At most 2 MiB ahead of a first write | Chosen |

Runs are aligned so that a reader misses on all servers in the same call, and misses are served in arrival order, so all
servers load the same readers' runs at about the same time. The cache then holds a few hundred readers' runs, not all. A server
that gets too far ahead loads single units, which slows it down without a timer. In the model, with one server at 90 MiB/s,
100 to 4,000 readers get 81 MiB/s or more.

## What went wrong

- With a 1 ms idle time, the simulator found that each interrupted attempt left a read behind, until a slow disk had minutes
  of them. An attempt now starts only on a disk without requests.
- The first runs had 320 KiB, to leave a fifth of the operations spare. On 64 virtual machines 3,040 readers got 37% of raw, and read 1.28
  times their bytes. We blamed a split of requests at 256 KiB, [wrongly](#on-machines). A read within a run also got its
  priority only if the client had flagged it as sequential.
- The rewrite started after 2 s, in the gap between a checkpoint and its restart, and the restart in the writers' order then got
  61% on those machines. It now starts after 10 s.
- On three loop devices of a saturated host, with 80% full logs and runs of 320 KiB, 3,040 readers got 55% and 4,000 got 72%.

The last three results precede the corrections. A reader that ends within a run wastes the rest of it, which costs a
checkpoint of 12 calls for each rank about a tenth.

## On machines

4 servers of 2 cores, capped at 100 MiB/s and 400 IOPS by the hypervisor (raw 400), and 80 mounts of 50 ranks under `run` on 8 more
machines. Calls of 256 KiB give each server the same 4,000 units of 64 KiB as 4 MiB calls on 64 servers. The client's read-ahead, which
4 MiB calls do not use, was patched off. Parity is off unless stated. 12 calls for each rank are 23 times the cache. Rates are MiB/s of
single runs, and every byte was verified.

### Why 64 machines missed

| Suspect | Finding |
|---|---|
| The guest splits requests at 256 KiB | **Wrong.** `fio` at 264 KiB makes 392 operations a second for 101 MiB/s, and 512 KiB is one operation too. |
| The rewrite had not ended | It takes 1.1 times the checkpoint after its 10 s of idle time, since reads and writes are capped separately. `rewrite_remaining_bytes` now shows it. |
| The rewrite never started | **A defect.** A log whose idle disk had been found fast was not examined again until the next write or start, and that run capped the disks after the write. It is fixed, with a test. That it caused the 33% is likely, not confirmed. |
| The checkpoint was too short | A reader that starts within a run costs an operation. With 3,040 readers and 400 IOPS, the bound is 70% for 10 calls of each writer, 84% for 12 and 91% for 24. |
| The writers started one after another | Then a rank's units are close in the log, and the sweep passes them before the reader can ask. **Not solved**, see below. |

| Checkpoint | As written, 4,000 readers | Rewritten, 3,040 | Rewritten, 4,000 |
|---|--:|--:|--:|
| A file each, 12 calls, slow creates (call p50 1.3 s instead of 2.4) | 283 | 297 | 374 |
| A file each, 12 calls, parity | 377 | 314 | 336 |
| Shared, 24 calls | 381 | 354 | 328 |

The last column varies. Its slower runs read 5 to 7% in vain. The model does the same when the lag between servers exceeds the second
that the cache holds, but we did not confirm that cause.

### Rival layouts

A file each, 12 calls, then 3,040 readers.

| Layout | Write | Bytes rewritten | Restart | Bytes read for each byte |
|---|--:|--:|--:|--:|
| As written | 372 | 0 | 170 | 1.63 |
| Cluster at write time: keep each unit in memory, and append the run again when it is complete (`experiments/store/cluster_on_write.patch`) | 192 | 1.0 | 323 | 1.10 |
| **Rewrite when idle** (the first two rows above) | 388 without parity | 1.0 (1.06 with parity) | 297, 314 | 1.07, 1.11 |

A writer waits for each unit, so a commit holds one unit of each file, and sorting it clusters nothing. Clustering at write time
must therefore write twice, which halves the checkpoint, and hold up to 192 KiB for each writer. A stripe of 256 KiB was not measured: the attempt
used `bench --stripe-size` on a mount, where it has no effect.

### Writers that start over seconds

Each rank waited up to 7 s before its open. Readers in the same order then got 67% on one such checkpoint and 41% on another, with calls of up
to 58 s. The disks made 400 operations a second until the sweep had left the early part of the log. With writers that start together they get 93%.

| Attempt | Model, one log order | Model, each server's own order | Machines |
|---|--:|--:|---|
| None | 81% | 82% | 272, 270, 269; second checkpoint 165 |
| Widen isolated reads with spare bandwidth (`widen_reads.patch`) | 93% | 84% | 267, 275, 264, alternating with the above; 13% more bytes read |
| Read three or seven calls ahead if they are close in the log (`deep_read_ahead.patch`) | | 88% | Second checkpoint: 175, 291, 235 with three settings. Inconclusive. |
| A circular sweep within 32 to 400 MiB | 80 to 85% | | |
| No overdue requests | 77% instead of 80% | | |

Widening was landed on the model's word and reverted. The model had given all servers the same log, while each really sorts its own rounds.
It now has that, and staggered starts, and is still 15 points too optimistic here.

### Servers that run ahead

| Change, in the model with 3,040 readers and 12 calls | MiB/s of a server |
|---|--:|
| None | 76.3 |
| Wait for room in the cache instead of loading single units | 67.2 |
| **End a reservation once later readers have passed it by 1 s**, as those of finished readers are | 78.5 |
| Both | 78.5 |

The last three rows also loaded the whole rest of a run after a miss. That was not kept.

The first attempt had the client's read-ahead on. Its blocks expired in the servers' queues and were fetched again, so the servers sent 3.6 times
the bytes and the restart fell to 10% of raw. The client now stops reading ahead while fetches are slow.

### On loop devices

[The page of 0.3.0](figures-0.3.0.md#restart-of-thousands-of-readers) has the run on ededebb. An earlier one on ca643f5, which still widened reads, gave
these MiB/s of 305, in the order of that table: 276, 270, 252, 268 and 291 with a file each, and 266, 264, 262, 218 and 198 with a shared file.
So the rewritten shared file repeats its 72% with 3,040 readers there, while machines gave 88%. The cause is not known. One difference is that calls
of 192 KiB use the client's read-ahead, which was off on the machines.

## Why 64 machines gave 26%

After a rewrite that had reported its end, 3,040 readers got [26% of raw](machines-0.3.0.md#restart-from-arrays). Two independent defects each reproduce such a
rate in virtual time (`experiments/store/restart_diagnosis.patch`). Both were [fixed later](#fixes-on-loop-devices), and neither was confirmed on machines.

1. **The rewrite turns `NeedsLargeReads()` off.** It alternates reads and writes, so each averages about 60 MiB/s. From reading, `DiskModel::RecordSample` takes
   that as the bandwidth, which is below 192 KiB x 400 IOPS, and reads of 64 KiB never raise it again. On a disk with a 100 ms quota, 10 of 18 runs stayed off and served
   about 415 reads a second; the others served 1,505. With `--disk-bandwidth`, 0 of 6 stayed off. One such server holds the whole restart at 28%, and 64 servers are more
   likely to have one than 4. `rewrite_remaining_bytes` is 0 while the flag is off, so it **reported the end early** in 17 of 18 runs.
2. **The client's window of 16 flows is too small** for a mount with one event loop and 38 readers. Reads of cached data wait behind those that start a run, and the
   runs are evicted meanwhile. The model had no window. With one, 16 gives 41%, 24 gives 68%, and 32 gives 91%; 4,000 readers need 64.

The servers that we sampled had about 200 active reads, which fits the first defect. The planned fixes: do not lower a byte rate from samples of a rewrite, keep the flag until a
probe measures more IOPS, and allow 128 reads of up to 128 KiB in a window. To test the explanation without them, use `server --disk-bandwidth 100MiB` and `mount --threads 4`.

## Fixes, on loop devices

4 loop devices of 100 MiB/s and 400 IOPS on a host with a load average of 80 to 280. One process has a thread for each rank and 80 library clients, which stand for mounts.
Calls have 64 KiB for each server, and each 4 KiB is checked by a stamp. Operations are the kernel's counts. The roofline is 4 operations for each MiB; 3,040 readers of 16 calls
for each writer also start and end within runs, which bounds them at about 87%.

| Workload | Before | After |
|---|---|---|
| 3,040 readers of a rewritten checkpoint of 16 calls, no parity; alternating | 37, 42, 42% | 84, 84, 84% |
| Its operations for each MiB; bytes read for each byte | 10.8; 1.8 | 4.7; 1.08 |
| Cold restart of 4,000 readers, 6 calls, parity, 0 to 20 s after the servers are healthy | 43, 66, 68, 53% | 92 to 95% in ten runs |
| Its operations for each MiB | 5.8 to 9.2 | 2.3 |

**The window by itself.** On the same fixed servers, a client with 16 reads got 43% (9.3 operations for each MiB), and one with 256 got 85%. With 20 clients of 152 readers
it was 28% and 64%; 448 reads gave 55%. **That case is not diagnosed.** Such small calls use read-ahead, which is a suspect. 40 clients get 85%.

A window that is always wide made the simulator miss a disk that stalls for 90% of the time: with 32 reads waiting it did enough in the rest to count as saturated.
The window therefore widens only while two servers report a queue and their reads are slow. The client's own timing was not enough, because the first reads of that test take 3 s everywhere.
The table's runs predate that condition. With it, 3,040 readers got 84, 84 and 83%, the last after a restart of the servers. Cold restarts got 91 to 94% on one checkpoint. On another, written at a
load average of 200 and read with a window that stayed wide only for twice a read's time, they got 92, **87** and 90%; on the first checkpoint that variant got 91 and 93%.

**Why cold restarts varied.** 4,000 processes need over 10 s to start, so the rewrite began before their first read. On 8 devices that gave 33%, against 93% for readers
that came at once, and 64% for threads that came after 12 s.

1. A partly rewritten log has holes where runs have left. The sweep reads the holes or takes an operation for each unit, at worst 1.75 times the cost of that run.
   This is inherent, and small for long checkpoints. A server now waits a minute after its start, since a restart of the servers usually precedes one of the job.
2. The rewrite's bursts of reads counted as saturation, and took the byte rates from 100 to 44 and 73 MiB/s. That ended `NeedsLargeReads()` on 7 of 8 servers, for a part of the run.
3. Probes after a stall of the process found 480 to 617 IOPS, because the kernel had saved the quota. That ended it too.

Without large reads the load never shows the bandwidth, so the wrong answer lasted, whereas the opposite error costs little. The class now follows a peak rate that only seconds of
large transfers can lower, and has a margin of a third. A margin of a half kept it on after the limit had gone.

On a log that is 97% full, the rewrite stopped with up to a sixth left, waiting for free segments.
