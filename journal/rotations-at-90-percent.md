# Rotating checkpoints at 90% full, on real processes

**Question.** The [promise about space](../docs/fault-tolerance.md#usable-space) had been tested only in the simulator and with single faults.

**Method.** 8 hosts of 4 disks of 128 MiB in memory, with `parity`, the reserve and a rebuild delay of 5 s. Each host was a network namespace on one loaded machine.
Two checkpoints of 1,036 MiB were kept, which with their parity is 91% of the capacity. Each of 30 rotations deleted the older one and at once wrote the next, from 8 ranks on 2 mounts, alternately to one file and to a file for each rank.
Its fault began 0.3 s into the writes. Each rotation then waited for the rebuild, the return and the protection, and verified every byte of both checkpoints. A slow server was stopped for 160 ms of every 200.

**Result.** In the first run, one write got `ENOSPC`, because [a restarted server forgot which peers lag](bugs/restart-forgets-lagging-peers.md).
After that fix, none of 29,440 calls failed, 62 GiB were verified, and protection returned each time. That fix caused worse bugs, and has been removed.

The table is from the second run. It gives the bytes on the disks beyond the data of both checkpoints, so each row includes the fault of the rotation before it. Parity alone would be 14.3%.

| Fault | Rotations | Parity and headers | Write rate, MiB/s |
|---|--:|--:|--:|
| None, first checkpoint only | 1 | 14.6% | 882 |
| Killed disk | 4 | 15.6 to 16.6% | 160 to 194 |
| Emptied disk | 4 | 15.4 to 15.9% | 349 to 457 |
| Slow disk | 4 | 14.7 to 14.9% | 264 to 333 |
| Returning disk | 3 | 16.4 to 16.5% | 796 to 1,157 |
| Killed host | 3 | 17.0 to 17.1% | 148 to 163 |
| Emptied host | 3 | 15.9 to 16.0% | 304 to 442 |
| Slow host | 3 | 14.8 to 14.9% | 198 to 311 |
| Returning host | 3 | 16.4 to 16.5% | 446 to 1,095 |
| Restarted host | 3 | 16.4 to 16.5% | 323 to 558 |

In the first run, a killed host led to up to 20.7%. A healthy checkpoint takes about 1 s, so the rates mostly show the wait for a failover or a restart. Release 0.5.0 was not measured.
