# Handoff and reconstruction

**Problem.** With one of 16 disks at a tenth of its speed, writes fall from about 720 to 71 MiB/s.
The ceiling with handoff is 93 to 94% of healthy: 15.1 of 16 disks, and groups of 14 instead of 15.
[Detection](straggler-detection.md) is a separate entry and describes the default setup. Simulator
figures are in virtual time: 8 servers, 48 clients (`tests/simulation/straggler_test.cc`).

## The rivals

One disk is slow from the start; 32 processes make one 32 MiB call each. Single runs on a busy
machine; `bench/run-suite OUT rivals` runs the same comparison.

| Remedy | Write MiB/s | Note |
|---|---|---|
| None, window of one slice (512 KiB for each server) | 71 | |
| Deeper windows: four slices, the whole call | 71 | The slow disk must still write its sixteenth. Windows only hide short stalls. |
| Slow server left out of new files | 649 | The best, but only for files created after someone noticed. It does nothing for an open checkpoint or a restart. Available as `server drain`. |
| Handoff | 273 | Its worst case: a healthy run would take 1.5 s, and a new cluster needs about that long to measure and confirm a rate. |

## How much the home keeps

The home keeps a flow while its queue is short. No client needs to know the others' shares.

| Design | Slow disk, `none` / parity | Slow link, `none` / parity |
|---|---|---|
| Probe the home, then decide; keep up to the median delay | 51% / 59% | 31% / 49% |
| Decide on the report in Ready; keep up to half of the median delay | 67% / 84% | 88% / 85% |

These are fractions of healthy in the simulator, 3 to 6 s after the drop; both changes were made
together. Probing failed because the slow server's commits synchronize the clients: all saw the same
empty queue and all sent their data. The report in Ready counts every earlier request. Once the commit
that was in progress at the drop has ended (2.5 s in that setup), the second design gives 83 to 90% / 87 to
89% for the disk, depending on the commit. With two slow disks of eight it gives 73% / 75%, against a
ceiling of 78%.

## Every call still needs the slow disk

The location record must be durable at the home, so its commit time is in every call.

| Change | Effect |
|---|---|
| The store limits a commit to 100 ms of its measured rate, not to 2 MiB batches | The dip after the drop shrank from 3.5 s to about 1 s; 478 to 553 MiB/s over a 7 s run of 1 MiB calls, with a plateau of 660 against 700 |
| A slow home's size marks go to other servers | Before it, 16 array disks of 100 MiB/s on a quiet machine had a plateau of 1,400 against 1,500 MiB/s but only 1,160 overall, because of a 4 s tail. With aligned calls all marks of a file have one home, so one rank in 16 paid two slow commits for each call. The tail is absent below; the array run was not repeated. |

## Results

Runs of only 7 to 8 s, so the transient is a large part of them. 4 MiB calls, busy machine.

| Case | Write MiB/s | p99, max s | Restart MiB/s | p99, max s |
|---|---|---|---|---|
| Healthy (median of 3) | 725 | 1.9, 2.1 | 778 | 1.5, 1.6 |
| Slow disk, file per process | 635 (88%) | 3.8, 4.1 | 704 (90%) | 3.5, 4.2 |
| Slow disk, shared file | 622 (86%) | 4.3, 4.8 | 707 (91%) | 3.6, 4.1 |
| Slow disk, array profile, before the mark change (healthy 717 and 795) | 576 (80%) | 3.4, 3.7 | 749 (94%) | 2.6, 3.1 |
| Server's link at 42 Mbit/s with a 1 MB queue (healthy 719 and 795) | 380 (53%) | 10.2, 11.6 | 696 (88%) | 2.0, 3.3 |

**These figures did not survive the fix for 4,000 processes.** After the changes that made checks and
probes rarer and confirmation longer ([detection](straggler-detection.md)), the same setup with the drop
at 2 s gave, in three runs each: write 537, 503, 518 MiB/s (71%) and restart 538, 463, 543 (69%); on
the array profile 466, 424, 425 (59%) and 572, 585, 556 (72%). The maximum latency doubled to 8 to
10 s. Throughput is low for the first 3 s and then at the healthy level, and some ranks finish late. The
changes were not measured separately. Fast detection and immunity to false positives at full fan-in
are an unresolved trade-off; a verdict from the server itself, sent with its replies, would need no probes.

**The slow link is a miss for writes.** The likely cause: before its rate falls, the server has
granted its whole pool, up to 12 s of that link, and cancellations, probes and location records queue
behind that data on the same connections. Two remedies were considered and not built. Limiting granted but
unreceived bytes by time also throttles a healthy server whose clients wake slowly. Resetting the
connection discards the queued data, but a client cannot tell the server's link from its own.

A server pinned to a busy core at a lower priority was still fast enough (725 MiB/s, 1% handed off),
so a starved CPU has not been shown.

## Reconstruction

- Members in the caller's buffer are matched by version, not only by checksum. Blocks that end with
  their own CRC32C all have the same CRC32C, and CRCs are linear, so the final check would pass too.
- The first cost rule compared expected queue times. It ignored the load that fetches add: on 64
  virtual machines, reconstructing 2.5% of the bytes made the disks read up to three times what they
  delivered. The rule is now `rate fraction x (1 + 8 x fetches / servers) < 1`. The factor 8, the
  prefetch window over the chunk size, is an estimate.
- Groups are runs of neighboring stripe units, so a read of the writer's call size needs one fetch.
