# A restarted server forgot which peers lag

**Open.** The fix below was [removed](#removal).

**Found by** 30 [rotations at 90% full](../rotations-at-90-percent.md) on real processes. A model-run test of the operator's tools had seen the same `ENOSPC` once.

**Symptom.** One host missed a checkpoint and returned. Another host restarted during the next checkpoint, and gave `ENOSPC` while the first was half empty.

**Cause.** A server borrows from its reserve for the peers that it has seen down, slow or in repair. It kept those only in memory.

**Fix.** After its start, a server with a reserve compares its space with that of each server of its pool. If one holds less by over 1/16 of the capacity, it lists its own files, and subtracts
the bytes of those without that peer in their server set. So an added host gives it nothing to borrow. It repeats the comparison while its repair adds data. No format changes.
The first write after a start also counted all stored bytes as growth of its own file, which could cancel a lag.

| Restart of a host after another's return | Before | After |
|---|---|---|
| Checkpoints with `ENOSPC`, real processes | 3 of 7 | 0 of 7 |

**Rejected without building.** Storing the lags, or asking the peers for theirs, needs a new format. The former would not survive an emptied disk either.

**Cost.** One status call to each peer after a start, and one for each 1/16 of the capacity that a repair adds. Beside a much emptier peer, a listing of the server's files, during which it does not borrow yet.

**Tests.** `EarlierLagTest`. The case with an emptied host passed before too.

**Small files.** A model-run test of this fix filled five hosts with files of 64 KiB, added three, and restarted the old ones. They borrowed their reserve for the added hosts, and a lost host's rebuild never ended.
The estimate of the old files' size had used the parity of a full group, while a file of one unit has as much parity as data. A file with at most one unit on the server now counts so, which can only reduce the borrowing.
`EarlierLagTest.RestartedServerWithSmallFilesBorrowsNothingForAnAddedHost` shows it.

**A small remainder.** With large files, the same test stored 44 MiB after the restart instead of about 110, while the added hosts stayed nearly empty. The estimate left a small lag, and a lagging peer's free space makes no server report a shortage.
The remainder must now exceed the same 1/16 of the disk as any earlier lag. `EarlierLagTest.AddedHostsFillAfterARestartOfTheFullOnes` shows it, and the real cluster stored 116 and 118 MiB.
The rebuild after that fill lacks room, as it did before this fix, since the restart [forgets the larger reserve](added-hosts-lower-the-reserve.md).

## Removal

A model-run test of the core found two more bugs of the search. Each needed only a clean rolling restart, while the original one needs a fault and a restart.

| Cluster | What the search took for a lag | Effect |
|---|---|---|
| Hosts with 2, 2, 1, 1 and 1 disks | The hosts with one disk hold more parity. | Clients filled the whole reserve, and a lost host's rebuild never ended. |
| 8 equal hosts, and a large file with stripes on 5 | Its spares hold only parity. | The 5 reported no shortage, and every new file got `ENOSPC`. |

Used space cannot tell a missed write from such a difference, and a restarted server has no other record of one. So the search was removed instead of repaired a third time. It is in commit `916eadf7`.
Both scripts then passed 5 of 5 runs on real processes. The correction of the first write after a start stays.

**Tests.** `RebuildReserveTest.RestartedServers*` fail with the search. `KnownEarlierLagIssueTest` is the expected failure of the original bug.
