# Handoff and reconstruction

**Problem.** With one of 16 disks at a tenth of its speed, writes fall from about 720 to 71 MiB/s.
The ceiling with handoff is 93 to 94% of healthy: 15.1 of 16 disks, and groups of 14 instead of 15.
[Detection](straggler-detection.md) is a separate entry and describes the default setup. Simulator
figures are in virtual time: 8 servers, 48 clients (`tests/simulation/straggler_test.cc`).

## The rivals

One disk is slow from the start; 16 processes make two or three 64 MiB calls each, which takes 729 MiB/s
when healthy. Single runs on a busy machine; `bench/run-suite OUT rivals` runs the comparison.

| Remedy | Write MiB/s | Note |
|---|---|---|
| None | 65 | |
| Deeper windows: 16 slices instead of 4 | 65 | The slow disk must still write its sixteenth. Windows only hide short stalls. |
| Slow server left out of new files | 640 | Only for files created after someone noticed. It does nothing for an open checkpoint or a restart. Available as `server drain`. |
| Handoff | 573 and 628 | With 2 and 3 GiB. Detection takes a second of these 4 or 5. With detection in the clients, a similar run gave 273. |

## How much the home keeps

The home keeps a flow while its queue is short. It now decides that itself, which follows from this
earlier comparison of two ways for the client to decide.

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

Single runs on a busy machine with 15 s phases, 4 MiB calls, and the fault 3 s after the launch.
Percentages are of the healthy run. A slow restart follows a healthy write.

| Case | Write MiB/s | Restart MiB/s |
|---|---|---|
| 16 disks of 50 MiB/s, 256 processes: healthy | 731 | 792 |
| Slow disk | 681 (93%) | 735 (93%) |
| Shared file | 674 (92%) | 744 (94%) |
| Array profile | 636, 633, 612 (88 to 84%) | 739 (93%) |
| Slow from the start | 661 (90%) | 733 (93%) |
| Slow link, 100 ms queue | 691 (94%) | 713 (90%) |
| A tenth of the CPU time that the server was using (5 s phases) | 109 (15%) | 181 (23%) |
| One process, 64 MiB calls (7 s phases) | 584 (80%) | 649 (82%) |
| Array, `none`, 1 MiB calls (10 s phases) | 401 (53%) | |
| 64 disks of 20 MiB/s, 1,000 processes: one slow | 1,143 (98%) | 1,216 (96%) |
| Three slow | 1,035 (88%) | about 70 (6%), stopped after 30 s |
| 32 machines of 100 MiB/s, 2,000 processes, 52 s phases: slow disk | 2,884 (96%) | 3,065 (97%) |
| Slow link | 2,893 (96%) | 2,901 (92%) |

The misses follow from the design, and were not attacked:

- **A starved CPU** is detected, and 4.5% of the bytes were handed off. But the home still handles a
  request, a location record and a commit for each call, which is most of its work for 256 KiB.
- **Small calls on a slow array.** A healthy 1 MiB call takes 0.3 s. At 20 IOPS a commit takes 0.2 to
  0.3 s, and a location record waits for about two. Only dropping the home's commit would help, and the
  home would then no longer be the authority for its bytes.
- **A restart with three slow servers of 64.** A stripe has two groups, so two of the three share one,
  and one parity cannot replace both.

Earlier results, with detection in the clients and 7 s phases: 88% (write) and 90% (restart) at first,
and 71% and 69% after the probes were limited. A slow link gave 53%. I then rejected resetting its
connections, because a client cannot tell the server's link from its own. The server can.

## A hole in I15, found by the model

A bypassed flow's data may still reach the home. Once `specs/handoff.pml` included that, spin found
this sequence: the home stores the data, lets the delegate free its copy, and loses its disk; the
client's delayed location record then points at nothing, and the acknowledged bytes rest on parity
alone. The home now refuses a location record whose version is from an earlier incarnation, and the
client sends the data to it instead. The model also checks that no copy or location record is left.

The history checker reaches handoff through its `slow-server` fault. One 40 s run with that, emptied
disks, and killed servers and clients handed off over 240 MB, with 37 faults and no violation.

## Reconstruction

- Members in the caller's buffer are matched by version, not only by checksum. Blocks that end with
  their own CRC32C all have the same CRC32C, and CRCs are linear, so the final check would pass too.
- The first cost rule compared expected queue times. It ignored the load that fetches add: on 64
  virtual machines, reconstructing 2.5% of the bytes made the disks read up to three times what they
  delivered. The rule is now `rate fraction x (1 + 8 x fetches / servers) < 1`. The factor 8, the
  prefetch window over the chunk size, is an estimate.
- Groups are runs of neighboring stripe units, so a read of the writer's call size needs one fetch.
