# The rate of a rebuild onto the survivors

## The problem

63 idle survivors with disks of 100 MiB/s rebuilt 35 MiB/s. The target is 90.

## The roofline

A lost byte, data or parity, is the XOR of `w` others. With `n` survivors, reads allow `n / w` times one disk's rate, and
the writes add one byte for each. Rates here count only the data, as `rebuilt_bytes` does, so the lost parity lowers them
by `w / (w + 1)`.

| Servers, calls | `w` | Reads allow | Each survivor at 90 MiB/s |
|---|--:|--:|---|
| 64, 4 MiB | 32 | 191 MiB/s | 47 MiB/s each of disk reads, sends and receives |
| 16, 4 MiB | 13 | 107 | 84 MiB/s |
| 16, 16 MiB | 15 | 94, if nothing is read twice | |

The work was already spread: the holder of each group does its XOR, and the holders are random. So the first guess, that
the acting owner or one network link was the limit, was wrong. Counting the bytes that the disks read found the cause.

## What each change gains

**No prefetching.** A fetch for a reconstruction was widened to 512 KiB, which suits a server that restores its disk in
the order of the logs. An acting owner goes file by file, and with hundreds of writers the neighbours in the log belong to
files that come much later. Eight times the reads allow 24 MiB/s, which is what we measured. More files in flight had
raised that to 35, probably by hitting the cache more often.

32 cores, flash disks of 100 MiB/s with 400 MiB each, 4 MiB calls; three alternating runs:

| Servers, files | Before | After | CPU seconds before, after |
|---|---|---|---|
| 16, 128 | 75.5, 75.8, 71.3 | 102.7, 99.8, 100.1 | 32, 33 |
| 64, 288 | 24.1, 24.1, 23.8 | 73.6, 77.7, 79.3 | 204, 123 |

With 64 servers, 24 of the host's 32 cores are busy, at 0.4 for each server, and the disks are at 40%. That includes the
kernel's loop devices. On a busy machine, a pass cost each server about 1.6 ms, which would be a quarter of the total at this file size.

**Narrowing a group from its old parity.** Where a group spans all domains, the rebuilt member lands on a disk that the
group uses. All members were then regrouped, and so read again. Now the group loses only the member on that disk: its holder
XORs that member out of the old parity. On 8 servers, the disks read 9.1 bytes for each lost one instead of 12.8.

8 cores, 16 flash disks of 25 MiB/s; three alternating runs. The first row has only the first change, since its groups leave room:

| Calls | Before | After |
|---|---|---|
| 4 MiB | 19.4, 19.7, 19.9 | 24.8, 24.6, 24.5 |
| 16 MiB | 11.3, 11.2, 11.3 | 19.5, 19.5, 19.2 |

| Rejected | Why |
|---|---|
| Serve the second read from the cache | A window is 32 MiB, and the cache keeps 16 MiB of delivered data. The network would still carry it twice. |
| Regroup the rebuilt fragments with each other | They have one home, so its return would put a whole group on one disk. |

## Pacing

- New files leave a dead server out, so its acting owner saw no clients during a checkpoint, and did not throttle. The
  delegates' replies now tell it.
- 128 files of the real job's size would queue up to 16 GiB at the acting owner, more than its calls' timeout of 2 minutes
  allows. We found that by arithmetic. Windows are now admitted by their estimated size.
- With clients, the limit is a number of copies in flight and not a duty cycle, so the rate follows the load: each copy waits
  for a commit. On 12 simulated servers, four copies left a checkpoint 86% of its rate, and two leave 92%.
- A budget of one page of fragments made a drain under overwrites take 38 virtual seconds instead of 9 without pacing, because windows that wait at their
  coordinator hold it too. Three pages take 25 s.

On 16 disks of 25 MiB/s, a checkpoint during the rebuild wrote 334, 332 and 334 MiB/s against 364, 364 and 362 without a fault.
That is 92%, of which the lost disk alone takes 6 points. The rebuild advanced by about 5 MiB/s meanwhile. On disks of
10 MiB/s, the least that the rebuild takes weighs more: one run on a busy machine kept 86%.

## What remains

On arrays the reads are random, so 400 IOPS allow `n / w` times 25 MiB/s. Only a rebuild in the order of the logs would do
better, and an acting owner has no index to sort by.
