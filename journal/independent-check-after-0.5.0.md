# The last independent check after 0.5.0

A model-run test that had written none of the code recorded clients' calls to a3829981 under random faults, and checked the records. Each cluster had 6 hosts of 2 ext4 disks in network namespaces, on one machine.
The two main runs were planned for 30 minutes, and ran for 26. The checker found all of 100 wrong bytes that were planted in a record.

| Run | Minutes | Calls | Faults | Violations |
|---|--:|--:|--:|--:|
| `parity` | 26 | 416,655 | 264 | 0 |
| `parity2` | 26 | 367,801 | 282 | 0 |
| `parity`, with shared mappings | 7 | 35,947 | 62 | 1, judged false |
| `parity`, with write-behind | 7 | 33,847 | 71 | 1, judged false |

The faults included kills, pauses, partitions, disk faults, power losses, rollbacks and restores of etcd. Both false violations were a SIGBUS within 2 ms of the kill of that process's mount.
**The main runs made no calls on shared mappings,** since another of the load's features disables them. Earlier runs of the same script share that gap.

## Open finds

No acknowledged data was lost.

| Find | Evidence | Cause |
|---|---|---|
| After a truncate that timed out, a mapping shows the truncated bytes for 1.9 s while `pread` gives zeros. It was known. | 12 of 42 such truncates, and none of 150 without a timeout | Not examined |
| After a pause of etcd for 15 s, creates at a quota's limit wait for another 45 s, even after `quota clear`. | 3 of 3 runs, and no wait without the pause | `UsageCounter::RunScans` sleeps for four times the last scan's duration, which includes the outage. |
| Library handles from before a rebalance and a restore of etcd give `ESTALE`, even after `reclaim --recover-copies`. A new handle works. | 60 calls in one run | Not examined |

## Not checked

Overload, throughput and waiting times; losses beyond parity; permissions and the exactness of quotas; the exit status of `run`; upgrades and most of the operator's tools; and whether each `ENOSPC` on a filled disk was justified.
The final reads left out 6 to 9% of the bytes, in sparse files.
