# Checks that were relaxed after a failing run

A model that had written none of these changes reviewed each one. The question was whether the check or the product had been wrong.

| Change | At fault | State |
|---|---|---|
| e9156cb raised the flush limit of a repair from 8 to 10, and a5377a7 ended the count with the repair. | The check: it also counted the flushes for other servers' changes of the view. The shorter interval is sound, and makes the higher limit unnecessary. | The limit is 8 again. Later fixes raised the total from 5 to 8, so the count now leaves out the flushes of the etcd witness and of the confirmed version. The total must stay below 10. |
| `check` accepted `ENOSPC` from any write, probe or drain. | The product: such errors came from [overwritten data that was not freed](full-disks.md). | A violation in a new cluster whose files together fit into half of one disk, as they do by default. |
| The oracle accepted `EIO` for flipped bits in the range of a failed write. | The product: a failed write must leave old or new bytes. | Still accepted: the fix could free acknowledged data, and was undone. |
| The oracle dropped "what was read stays" once any shard had moved. | The product. | Strict again, except after disk damage, and for a shard that moves while disks may be full or fewer than two domains remain. |
| Half of the repair and failover seeds accept `ENOSPC` while the faults last. | The product: overwritten data stays while servers are absent. | **Still relaxed**, since that can still fill a disk. Without the allowance, 600 mixed and 700 repair seeds passed on 55c6dcb, which is too few to rule out a failure in CI. The other half has disks of 128 MiB and accepts none. |
| The oracle accepts `EIO` from any call once a disk has returned errors, until the faults end. | Neither: a fault may cost an error. | Unchanged. It is wider than needed, because it also covers files and times that the errors do not touch. |
| a5377a7 made the random restore repeat the cancellation of a drain. | The product: a restore undid an acknowledged command. | Removed. The restore waits only for a cancellation that has not returned. |
| a5377a7 and 7dddef3 delayed the random restore until a replacement had saved a snapshot. | The product: a [replaced process served again](bugs/restore-revives-replaced-process.md). | Removed. |
| f6fb600 restarts both servers before it damages one copy. | The check: a queued pass could repair the copy before the scrub counted it. | Equally strict. The expected count is still 1. |
| f6fb600 skips an expected failure whose bug does not show. | The check, since those bugs are races. | Stricter: any result but the known failure and the right one fails. A fixed bug now shows only as a skipped test. |

## Tests that avoided the default settings

The directed tests of promises 2 and 5 turned failover off, and one test of read-ahead skipped parity. They now run both ways.

| Test | With parity and failover |
|---|---|
| Failed overwrites and appends | Right during the absence, during the return and after it. A retry converges for deadlines before, during and after the failover. |
| Calls beside a paused or partitioned server | They [stalled once for each move of the shard](bugs/shard-move-stalls-other-writes.md), which is fixed. |
| A truncate that waits for a server | It holds no write while it waits. It ends after the failover, and may then hold writes like any truncate. Every write must take less than 100 ms. |
| Read-ahead beside a paused server | A pause within the lease fetches each byte once. After a failover the reader drops its blocks, and fetched 27% more. With pauses of two leases and no parity it fetches 279,552 bytes of a 262,144-byte file, so the limit of 270,336 does not apply there either. The test pauses the server again before it has served the next block, and after three pauses that fetch reaches its timeout of a minute. By design, the reader then drops its cache: four unread blocks, beside the 1,024 bytes of the two reads before the read-ahead. |

## Tests that later fixes changed

Two independent model-run reviews read these changes. They found the following tests weaker than before.

| Test | Change | State |
|---|---|---|
| `EarlyParityTest` | The limit rose from 3.75 to 5 round trips, and the metadata hosts have no delay. With that delay a lone write takes 26 ms, against the old limit of 15. | The cost of sending the size mark after the parity, and of publishing each log position. `PositionPublicationCostTest` bounds the second to one round trip for each of the three commits. On 55002a5 a write takes 31.6 ms with the delay, and 19.2 without. |
| `MountCommandTest.TheCapacityIsLimitedBy...` | The file system and the bounds were doubled, since the value also fell below the old bound without any fix. | The check was wrong. A server samples its file system every 0.5 s, so at first it misses the 40 MiB that each later server allocates: we measured 193, 156 and 119 MiB, and then 119 for all. The test has the small file system again, waits for that, and expects exact numbers of segments. |
| The random runs | They roll a disk back only where that is detectable. | With parity and without failover, they hide rollbacks again. |
| `StalledBufferTest` | It stalls the parity server, since a buffered write now waits for its home. Only the error of `fsync` shows the dropped write. | No test has a home that fails between the version and the data. |
| `LaterStoresOfTheOldOrTheNewBytesAreWritten` | A full disk replaced the paused server. | A write-back that arrives after its timeout is not covered. |

A third independent model-run review read the changes after c9e48cd, and ran nothing. It found the following weaker than before.

| Test | Change | State |
|---|---|---|
| `ShortRollbackTest.APausedPeer...` | It has 6 servers instead of 3. | The product, as the [cost of a fix](bugs/rollback-missed-without-peers.md). With 3 to 5 domains, a paused server holds writes that have no byte on it during a metadata outage, against promise 5. `AWriteInAMetadataOutageWaitsFor...` expects that wait instead of marking it as a failure. |
| `FullCatchUpTest` | One peer is no longer partitioned. | The same cost: a start after a crash waits for a peer without a limit. The assertions on the full log are as strict. |
| `FaultTest.ClosesDoNotWait...`, `SharedWriterTest.AnExtendingWrite...` | Without `CAP_SYS_ADMIN`, the first is skipped and the second expects a failure. | The product: the fix of the `mmap` deadlock serializes those writes, against promise 5. With the capability both are unchanged. |
| `DirectRingTest`, `FileOffsetAppendTest` | For io_uring, they accept `EIO`, skip, or expect a lagging offset, according to what the mount does. | The check was wrong to trust the kernel's version. A lost write still fails with ptrace access. But a mount that refuses needlessly, or that causes the lag itself, now passes. |
| `SendfileReturnsNoPadding...` | Its mount has no ptrace access. | No test has that race with ptrace access. It accepts an error too, so it does not show the remaining `EIO`. |
| `StridedWritesShareTheirParity` | The limit of 30% applies to the sum of 256 seeds, after seed 1 gave 31.1% and the first 32 gave 30.15%. | The check: 480 seeds have a mean of 29.6% and a standard deviation of 1.3%, and 3 of their 15 blocks of 32 exceed the limit. It is stricter for the mean, but no single run has a bound. The mean before the fixes was not measured. |
| `docs/guarantees.md` | New files may have an absent server as a spare. The promises on signals, names, `run`, drains and promise 5 name their exceptions. | Weaker promises. The first is the cost of a fix; the others now repeat what other pages said, and fix nothing. |

It found these as strict or stricter.

| Test | Why |
|---|---|
| The simulator's slow links | A large send arrives in parts, as with TCP, and its last byte no earlier. Partitions still cause silence. |
| `TruncateFreesTheParityDuringARead` | Stricter: it waits for the event that it needs, and asserts that the race was reached. |
| `SmallBufferTest.AHandledSigterm...`, `RebuildEndsBesideADiskWhose...` | Stricter: they were expected failures. They wait 1 min instead of 3 s, and 5 min instead of 1, like their siblings; both bugs outlast that. |
| `CutOffHomeTest` | Stricter: it requires `ESTALE` after 2 s. The promise is 1 s, and no test shows the remaining 1.5 s. |
| Six deleted scripts of `tests/known_issues`, and `paused_server_stops_freeing.py` | Each fixed case has a passing test. For the corrupt failed write and the paused holder, it is only simulated. |
| `IsolationTest`, `TruncateRaceTest`, `RenameRaceTest`, the shared file system's capacity, the random runs | Stricter: lower limits, more cases, hidden rollbacks, and no expected failures of seeds. |

## A review with mutations

A fourth independent model-run review covered the changes from 5f30131 to 591975f. It disabled the guarded lines of the product, and ran the old and the new tests with several seeds.
It found the following too weak.

| Test | Finding | State |
|---|---|---|
| `UnreachableServerTest`, three renamed tests | The [relay](bugs/partition-between-two-servers-stops-passes.md) hides one cut link, so they no longer reached a failover. They passed without the fixes for a [replaced disk](bugs/replaced-disk-beside-cut-link.md) and for an [acting owner beside an absent disk](bugs/partitioned-acting-owner-blocks-reads.md). | Two new tests leave no relay. Each fails with 30 of 30 seeds without its fix. |
| `ServerThatGetsRoomBeforeItCanFailOver...` | The old test was wrong: it failed with 4 of 20 seeds. But the new one found its bug with only 4 of 20, and not with the seed of CI: the catch-up skipped the one partitioned peer while that was absent. | All peers are partitioned. It fails with 100 of 100 seeds without the fix, and with none otherwise. |
| `UnreplicatedMarkTest` | The change was sound, but five tests passed with the replicator off: their first size query [copies the mark](bugs/size-after-failed-write-differs.md). | The query without the home runs first. All five fail with the replicator off. |
| `OverwriteDuringTwoRepairs...` | As strict, but its precondition still failed with 5 of 20 seeds, after 10 of 20. | It checks the data in eight schedules, and one of them must reach the overlap. It passes with 60 of 60 seeds, and fails for each of two mutations of the damage marks. |
| `ConsecutiveDiskLossesDuringTheScan...` | The old and the new test both pass without `RecheckLossyPeers`, because a mark depends on the file's own servers too. | **Still weak** for that function. |

It found these sound.

| Test | Why |
|---|---|
| `RegroupedDataIsFreedOnlyAfter...` | The count was wrong: it failed with 1 of 20 seeds, and with none when the collector, which may free a wholly overwritten group, was off. Both tests fail with 20 of 20 seeds for each of five mutations: of `may_have_absent_group` in the planner and at the home, of `NotePass`, and two of `RegroupedFragments::Contains`. Neither depends on that class's record of single keys. |
| `KeepsItsShardUntilTheRepair...`, `RepairedPeerDoesNotMake...` | They need more cut links since the relay. Each fails with 10 of 10 seeds without its fix. |
| `ReserveCoversTheNarrowFiles...` | An expected failure with fuller disks. The old test failed with 2 of 8 seeds, and the new one with none. |
| `set_user_id_kept_after_write.py` | It now shows only the open case, with write-behind. Two `PermissionTest` tests fail without the fix of the other. |
| `QueuedRequestsAreNotCopied...` | Stricter: it was an expected failure. It fails without the probes. |
| `RenameRaceTest`, the io_uring helpers | Only read: their assertions are unchanged. |
| `DamagedIndexTest.AfterSegmentsWereReused...` | Only read. The test was wrong: it emptied a second disk before the first server had found its damage, and that server rightly refused to start. Stricter: the index must now be replaced. |

The [fix of the append lock](bugs/idle-append-lock-splits-call.md) has no test that fails without load.

The same review only read the changes after 591975f.

| Test | Finding |
|---|---|
| `SelfCopyTest.ATreeKeepsIts...` | **Weaker.** It compares the directory's mode and modification time instead of its change time, so it misses a rewrite of the same owner. |
| `StridedWritesShareTheirParity` | The same limit for the mean, now of 256 seeds. A single run still has no bound. |
| `NewFilesLeaveOutASilentServer...` | It has 4 servers, because with 3 it required a [bug](bugs/file-created-during-absence.md). A stricter passing test replaces that bug's expected failure. |
| `SendfileOfTheLastPageSucceedsDuringFallocate` | The old case has 50 rounds instead of 100, beside page faults. The other 50 extend the file. |
| `RollbackTest`, `BusyDirectoryTest`, `CallsWithoutARepetition...`, `read_into_mapping_lost_without_ptrace.py` | Their assertions are unchanged. |

## The changes from 88e768c to 9d05454

A fifth independent model-run review read them. No replaced check is weaker, and no existing limit, timeout or seed has changed.

| Test | Finding |
|---|---|
| `EarlyEmptyDiskTest.OneDeletesNoNewerFile` | It has the steps and assertions of `AnEmptyDiskThatStartsBeforeAcceptRestore...`, in the same order. |
| `SendfileOfTheLastPageSucceedsDuringFallocate` | Stricter: the old case has its 100 rounds again, beside the 50 that extend the file. |
| `ADeletedFileStaysDeletedWhenItsServersAreRetired` | Stricter: writes and extensions must fail too. Its client now learns of the retired servers before the restore. |
| `check_read_into_mapping` | Its two expected failures are skipped before Linux 6.9, where `mmap` gives the documented `ENODEV`. Later kernels run them as before. |
| `Endpoint::CanDeliver` | Unchanged unless a test calls `DropLargePackets`. |
| `AReclaimedFileIsDeletedOnServersWithoutItsRecords` | Its old assertions are unchanged. The added check of an empty file could not fail: it accepted success and every error. It now requires `ESTALE`. |
| `ExpectedFailure.seed_*` | New. A replay that crashes, or whose violation lacks the word "expected", fails. `Simulation.RandomSeeds` is unchanged. |

## The changes after 9d05454

A sixth independent model-run review read the edits to the random runs, and replayed no seed. No oracle, limit or seed has changed, and it found no hidden product bug.

| Edit | Verdict |
|---|---|
| 1f48a90, `EraseDriveIfPeerExpires` | The test was wrong: a hidden rollback beside an absent disk is outside the guarantee, and has an expected failure. **Weaker:** it also empties the disk when a live peer would reveal the loss, which is how three seeds found the bug of 87c0347. Only `RollbackBesideAbsentPeerTest` covers that now. On real processes, 8 short rollbacks beside an absent server read no old bytes. |
| fb33789, `AcceptLostDisks` | The old test was right for the old product. The edit follows a documented cost: a restore now waits for both of two domains. As strict on data, since it does not set `has_lost_data`. It would miss a needless wait for one empty disk of such a domain; 4 real servers had none. |
| 95db5df, the same with `starts_without_domains` | The test was wrong, since such a cluster can have two domains for a while. **Slightly weaker:** the condition is the plan's, so it would also end a wrong wait with three or four domains. It should count the domains of the restored view. 6 real servers in 3 domains, one of them emptied, needed no option. |
| de1cf76, `accepts_data_loss` at each opening | The test was wrong: the server waited for its operator, as documented. As strict: the condition is the same, and only holds after a loss beyond the redundancy. A real operator must also restart the process. |

A seventh independent model-run review read the last edits. Those of 2734f76 and dc375de are as strict as before, or stricter.

| Edit | Verdict |
|---|---|
| b6f56c0, `ServerThatReceivesNoLargePacketsFailsOver` | **Weaker.** It is an expected failure since its fix was undone, and no longer checks the failover or the file. |
| 4779984, `AnOpenFileGivesAnErrorAfterAChangeOfKeys` | It still requires `EACCES`, but the client's timeout is 1 min instead of 20 s. |
| f2305ba, the same test | As strict, but its setup now avoids an open case: if the server's address has changed too, the call waits for its timeout. |

## Commit records, witnesses and async I/O

An eighth independent model-run review read the edits from 1b38361 to be17557. Most are as strict as before, or follow a deleted mechanism. These are not:

| Edit | Verdict |
|---|---|
| `SurvivorsAnswerForTheirOwnBytesWhileTwoServersStayDown` drains the two servers, and `CreateWaitsBriefly...` stops servers cleanly | **Weaker**, as the product is: after a power loss that two domains do not survive, no server starts before a drain. The changelog says so. |
| `RepairPeerDuringScanAfterReturn` and `Cluster::ResetPublishedPosition` skip the query of a start | They cover the catch-up, but not the real start, and need an option in the product that only tests use. |
| `KeepLossDetectable` publishes the position in random runs beyond the redundancy | It follows the amended I11. Within the redundancy the runs are stricter. |
| `ProtectedFilesShareTheirCommits` limits the mean of 40 servers | **Weaker** after one server reached the old limit of 8. Each server now has a limit of 10 as well. |
| `AReaderThatWaitsForSecondsFetchesEachByteOnce` has no failover, and the test of large reads idles for 20 ms | Both were changed after failures, and test costs. In the first, a home that was paused three times rightly gave up its shard. |
| The io_uring tests expect `EIO` for writes without `O_DIRECT` | That follows a refusal of calls that worked in 0.4.0. The changelog has the step. |
| `AWriteGetsNoVersionAfterItsProcessWasReaped` was deleted | It is restored, and passed 6 of 6 runs. |

`SeededBug.no_fence` stopped finding its bug: twelve minutes of seeds passed without the peers' fence, since the commit record's fence refuses the same writes.
The runner now lacks both, and fails at seed 423. The peers' fence alone is still checked by the directed tests of `scan_fence_test.cc`. This edit had no independent review.

With async I/O, `LargeAppendTest.EndsWhereItsMountHasLostTheLock` accepted only `ESTALE`, and 19 of 80 runs on a loaded host got `EIO`: a request was in flight when the mount lost its lock.
In 13 of 15 such cases that were examined, this request took effect around the other mount's byte, which stayed intact, as promise 2 allows. The test now accepts `EIO` with at most one request
after that byte, and is unchanged for `ESTALE`. **Weaker**, and without an independent review.

## With two parities and the short lease

An independent model-run review compared these edits with the earlier tests.

| Test | Edit | Verdict |
|---|---|---|
| All with real processes | `--failover-timeout 1h` keeps the earlier timing, since a loaded host can pause a process for 3 s. | No assertion is weaker, but only the simulator tests the default. |
| `DamagedIndexTest.AfterSegmentsWereReused...` | Seven flipped bits instead of one, which could miss every live block. | The start now finds the damage more often than a read. |
| `LateCopyTest.CachedBytesExpire...` | A peer's restart drops the cache, since an unrelated new server no longer does. | The same assertions. The new form was not seen to fail. |
| `ConcurrentCreateTest`, `SmallBufferTest.AHandledSigterm...` | They wait longer for events, and signal only within the transfer. | As strict as before. |

## With the fixes after 0.5.0

Independent model-run reviews compared these edits with the earlier tests.

| Test | Edit | Verdict |
|---|---|---|
| `IsolationTest.NewFilesLeaveOutAServerThatIsDown` | It checks only the stripes, since a failed-over server is now a spare of new files. | **Weaker.** The spare can block a size query after a second loss, which is a known issue. |
| `ShardRebuildTest.WritesToNewFilesKeepMostOfTheirRate` | The write during the rebuild uses a client that already knows of the failover. | **Weaker.** It hides a delay of 0.2 s for a client that offers parity to that spare. |
| `AnInterruptedCloseLeavesNoBufferedWrite` | Inverted, since it asserted a bug. | As strict. |
| `SizeWatchTest.AClosedConnectionEndsTheWait` | Inverted too. | **Weaker:** it no longer closes a connection while a notice is pending. |
| `AnAppendAfterALazyUnmountFollowsATruncate`, `SendfileReadsTheLastPageWithoutTheMountPoint` | None. | **Weaker:** the mount now keeps its files reachable, so they no longer run its fallback. |
| `TheSecondOfTwoDrainsCopiesAFileThatWouldKeepOneDisk` | It adds its servers after the first drain. | As strict. |
| `HiddenRenameRaceTest` | It removes the mount point after the unmount. Once, the mount did not exit, beside other programs that were creating mount namespaces. | No assertion is weaker. The old form fails whenever such a namespace exists. |
| `SlowServerKeepsWhatItCanServeWithinThePeersDelay` | It follows the [new rule for the backlog](bugs/slow-disk-makes-calls-arrive-in-waves.md). | As strict for the total size. |
| `AJobEndsOnlyAfterItsWritesToARegisteredFile` | It accepted success or `EIO` from the write, once io_uring's writes were no longer buffered. | That was **weaker**. The reviewer made it require the exact result, and it fails if the write is buffered. It no longer covers a job's wait for a buffered write without a flush request. |
| `LargerReserveEndsWithTheFilesFromBeforeAnAddition` | It expects 1/32 of the disk more, within 2.5% instead of 5%. | As strict for the [new rule](bugs/added-hosts-lower-the-reserve.md), but its upper limit is about 2% higher, since the reserve gives up its margin. |
| `WaitingFileDoesNotDelayTheRebuildOfLaterFiles` | A damaged file waits instead of one without room, and the check comes after 100 s instead of 120. | As strict: the rebuild must still be unfinished then. The reviewer did not run it without the fix. |
| `CutOffWriterTest` | It writes once before the outage, since a buffered write needs an intent, and has a second case. | The same assertions. If the test stalls for 100 ms after that write, the failure precedes the outage, and it passes without checking the late mark. |
| `ACloseInProgressNeedsNoMetadataService`, `TheFileIsMarkedAfterAnOutageThatOutlastsTheFlush` | The `close` must fail during the outage, instead of waiting for its end. | As strict: the rename must still fail. That now needs format version 9. |
| `OnlyAFileWithUnfinishedWritesGetsNoNewName`, `TheDroppedWritesOfAKilledChildFailTheJob` | The first also kills the mount's children, and the second no longer restarts the server. | Stricter. |
| `NarrowFileRollbackTest` | The write may stay pending. Without parity it must succeed within 1 s, and with parity at the end. | Stricter, as the expected failure is gone. |
| `SmallMtuTest`, `RebuildOfAnAbsentDelegateEnds`, and one test each of `ServerPartitionTest`, `SlowEtcdScenarioTest` and `MembershipTest` | Expected failures became plain tests. | Stricter. |
| `CheckpointSpaceTest` | It has an eighth kind of fault. | The fixed plans are unchanged, but the seeds of `STRIPEFLOW_SPACE_SEEDS` now select other faults. |
| The simulator's etcd | It evaluates comparisons with the product's code. | **Weaker** as an independent model: only the tests with a real etcd can find an error in that code. |
| `write_back_replaces_time_of_other_host.py` | Its old trigger is now its control, and the new one pauses the mount. | Stricter. |
| Eight scripts in `tests/known_issues/` | Deleted with the fixes of their bugs. | Each of those commits adds plain tests. The reviewer compared only their names. |
| `StalledRebalanceTest` | It replaces a script that allowed 8 s, and allows 100 s and the exit statuses 0 and 1. | **Weaker** for the time: the command now exits after 10 s, and the old one needed 10 minutes. It also checks the files. |
| `LeasesLast...SevenSeconds...` | A new test that failed at 64 s, at the first barrier of the event log, and was shortened to 45 s. | It covers only an idle event log. The failure is a known issue. No test bounds the rate of lease extensions, which the reworded I29 allows to overlap. |
| `SeeksSucceedAfterALazyUnmount` | After one failure, it opened a new file in each round. | That **avoided a real bug**. The bug is [fixed](bugs/false-end-of-file.md), the test is restored, and `AFileThatIsReopenedAfterALazyUnmountHasItsSize` failed without the fix. |
| `AnInterruptedCallFailsTheJobUnlessItIsRepeated` | A repeated `pread` and `open` must give 74 instead of 0. The case with a write between two reads is gone, and a repetition with other bytes is new. | Justified, and stricter about a wrong 0: the old rule hid an ignored read, and release 0.5.0 gives 74 too. The `pread` case implies the removed one and the deleted script. But those two assertions now pin a [known wrong 74](bugs/repeated-call-fails-job.md), and no case repeats an `fsync`. |

## The checks that were still weak

A model that had written none of the code or tests reviewed the open rows above, and repaired what it could. Nobody has reviewed its own edits.

| Check | Verdict |
|---|---|
| Expected failures that were skipped if their bug did not show | **Restored.** They fail if none of 8 attempts shows it. Those of `ExpectKnownFailure` are still skipped without root. |
| The simulator's etcd | **Restored:** it has its own comparisons again. The store's contract checks them, the product's and a real etcd's at each boundary. |
| `LeasesLast...SevenSeconds...` | The short test is sound for an idle log. The case that it dropped is an expected failure now. In 2 minutes, the bug showed with 15 of 20 seeds, so it waits up to 20 minutes, and then showed with all. |
| The rate of lease extensions (I29) | `LateRenewalsOfALeaseKeepAFixedRate` allows 120 in a minute, and counts 66 to 82. It fails if the extensions' interval is halved. |
| `StalledRebalanceTest` | Sound. With the executable of 0.5.0, it failed in 6 of 6 runs. A command that the test kills has the status 137, which it refuses. The script's 8 s cannot return, since the cleanup gets 10 s. |
| `SizeWatchTest` | **Restored:** a new test closes the connection while a notice is pending, and bounds the wait on both sides. |
| The two tests of a lazy unmount | **Restored:** `WithoutOpenTree.LazyUnmounts` runs them on a mount that cannot keep its files reachable. |
| `WritesToNewFilesKeepMostOfTheirRate` | **Partly restored.** A second test uses the client that has missed the failover, and bounds its delay to 250 ms. The product still has that delay. |
| `NewFilesLeaveOutAServerThatIsDown` | Only read. It follows the product. `AbsentSpareTest` covers the size query, and an expected failure the truncate. |
| `StridedWritesShareTheirParity` | **Restored:** each of the 256 runs also has a limit, of 35%. |
| `SeededBug.no_fence` | Sound. Without the peers' fence alone, four tests of `scan_fence_test.cc` fail. Without that of the commit record alone, three of `CommitRecordTest` do. |
| `LargeAppendTest.EndsWhere...` | Only read, and sound. With `EIO` it still requires the other mount's byte, no hole, and at most one request after it. |
| `ProtectedFilesShareTheirCommits`, `AReaderThatWaitsForSeconds...` | Only read, and sound. The first also bounds each server, and a sibling of the second runs with failover. |
| `SelfCopyTest.ATreeKeeps...` | The change time cannot be compared, not even for an empty directory: `cp -p` sets each directory's times again. |
| `--failover-timeout 1h` | `DefaultFailoverTest` now has the default on real processes. |
| `RecheckLossyPeers` | **Still weak.** The two tests of consecutive losses pass without it. |
| The oracle's allowances for `ENOSPC` and `EIO`, `EarlyParityTest`, `ShortRollbackTest`, `DirectRingTest`, the tests that drain after a power loss, and the test of the append lock that needs load | **Unchanged, and not reviewed again.** |

Five expected failures had been skipped in the last full run:

| Test | Cause | Now |
|---|---|---|
| `added_hosts_shrink_reserve_of_old_files.py` | Its case was fixed. | Deleted. `KnownRebuildReserveIssueTest` shows the case that is open. |
| `directory_time_goes_back.py` | A rare race. | A simulated test, which shows it with 20 of 20 seeds. |
| `path_descriptor_of_unlinked_file_is_stale.py` | Its case is fixed from Linux 6.18 on. | There it shows the open case of `stripeflow rm -r`. |
| `AWriteAdvancesATimeThatIsSlightlyAhead` | With parity on four servers, the write reached one that had the later time. | It has eight servers, and shows the bug with 20 of 20 seeds. |
| `splice_of_growing_file_has_padding.py` | It needs a preemption between two statements of the kernel. | **Still skipped** unless it shows the bug. It never has, not even in one run on Linux 6.12 with `preempt=full`. |

These cases had no test:

| Case | Test |
|---|---|
| A write-back that arrives after its timeout | `TimedOutWriteBackTest`. It was not run with a mutation. |
| The mount at its thread limit | `ThreadLimitTest`. It fails if the pool or a detached thread aborts at the limit. |
| A mount's modes across a restore | `MountRestoreTest`. It was not run with a mutation. |
| A real change of formats | `FormatUpgradeTest` passed 5 of 5 runs from a cluster and a mount of 0.5.0. That case needs `STRIPEFLOW_PREVIOUS_EXECUTABLE`, so `make test` runs only the activation of version 9. |
| A home that fails between the version and the data | `BufferedWriteRestartTest` already restarts it there, in the simulator. |

### Repeated runs

On 32 cores with a load average of 80 to 260, on the code of 5b078812 and the first commits after it:

| Tests | Runs of each | Failures |
|---|--:|--:|
| The 19 cases of `SendfileOfTheLastPage...`, `ASharedLockOfAKilledMount...`, `EndsWhereItsMount...` (also with async I/O), `IsRightAfterConcurrentAppends...`, `ATruncateDropsItsPages...` and `ConcurrentCreateTest` | 20 | 0 |
| 127 cases of the mount and the metadata service that were added after 0.5.0 | 20 | 0 |
| 35 cases of the other suites with real processes that were added after 0.5.0, and of `SmallBufferTest` | 20 | 1 |
| 17 cases on real processes that call `ExpectKnownFailure` or are new here, with one attempt | 20 | 2 |
| 33 scripts of `tests/known_issues`, with one attempt | 5 | 0 |

The tests of `mount_preloaded_test` were not repeated.

- `AHandledSigtermEndsALargeStalledWriteBesideAnotherThread` failed once. The test was wrong: it took the library's wait for the registration of a buffer for the write, so the signal preceded the write and went to the other thread.
  A pause of the mount at that time made it fail again. It now waits for the transfer's own system call, and passes with that pause and in 40 of 40 other runs.
- The bug of `ThatWriteNeedsNoMetadataServiceIfTheMountCannotBeCloned` did not show once, and missed more often [in a guest](older-kernels.md). The test now waits for the root directory's cached attributes to expire, and then showed it at the first attempt in 24 of 24 runs.
- The bug of `AKilledProcessDoesNotWaitForWriteBack` did not show once, probably because the page was written back before the pause. The further attempts cover that.
