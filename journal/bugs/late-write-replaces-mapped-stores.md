# A failed write replaced bytes that a restart had stored through a mapping

**Found by:** an independent model-run test of the clients.

**Symptom:** A job was killed during a call. Its restart stored the whole file through a shared mapping, called `msync` and exited with 0.

| The killed call took effect through | Wrong bytes afterwards |
|---|---|
| Data that arrived after 2 s of packet loss | 810 of 196,608 |
| A truncate that did | 98,304 of 196,608 |
| Fragments without parity on a crashed server that returned | 1,004 to 3,038 of 8 MiB |

**Cause:** A write-back [left out the bytes that equal their copies](write-back-of-unchanged-bytes.md), so those kept versions below that of the failed call.

**Fix:** The mount [fences the homes](../fences-for-mapped-stores.md) before each read of writable pages and after each write-back.
Release 0.4.0 only revoked unused credits at a new `WatchPages`, which missed a late truncate, a returning server and an older mapping.

A write that fails after the page was read can still take effect between a store and its `msync`. The first [in-place update](../pages-updated-in-place.md) then replaced the store.
It now reads each changed run from the kernel directly before its notification, and leaves out the bytes that differ from the copy. Their write-back gives them a later version.

A write whose client lives now [waits for that update](cancelled-write-replaces-mapped-stores.md) before it fails.

**Remaining, if the client is killed or cut off:** A store of a byte's old value in that interval, which [the kernel does not report](../fences-for-mapped-stores.md), and a store between that read and the notification, which are consecutive system calls.

| Option for the second case | Why it was not built |
|---|---|
| Compare and swap in a process that maps the page | Its fault waits for a running write-back, which can wait for the writer's append lock, and the mount then has to drop pinned pages. It also dirties the page, so during a failover each write would cause a rewrite. |
| [Delay the stores](../splice-of-mapped-pages.md) | A waiting store holds the page's lock, which the notification needs. |
| The writer confirms that it was alive after the update; otherwise `msync` gives `EIO` | It would cover both cases. It needs a new message on every write path, and a lost one would fail `msync`. |

**Both cases are limits of the mount,** because NFS loses such a store in a wider interval. This rests on its source; the test host's kernel has no NFS.
`nfs_direct_wait` in `fs/nfs/direct.c` waits with `wait_for_completion_killable`, so a killed writer exits while its requests are still being sent. nfs(5) warns of the same for a `soft` timeout.
The server has no order between two clients' writes. A late request therefore replaces another host's stores at any time, even after their `msync` has returned.
Here it cannot do so after `msync`, and before it only in the two cases above. The third option would fail `msync` for every program that shares a dirty page with a killed writer, although almost none of them has lost a store.

**Failed attempt:** Each write-back first tried to write its pages whole, ordered like an append, as those with many small changes do.
That passed all three cases, except for the returning server in some runs on an overloaded host. It was undone after two independent model-run tests of the mount:

| Regression | Outcome |
|---|---|
| Any `msync` could [undo another host's acknowledged write](write-back-undoes-acknowledged-write.md) to its page | Two of three causes were fixed |
| Any `msync` could fail another mount's buffered write across a server's restart | No fix |
| [`msync` was up to 90 times slower](rewrites-of-pages-delay-msync.md) | Bounded, by giving up on most small ranges |
| Another mount's append waited 0.5 s for the lock | No fix |

**Test:** `MappedFileTest.AWriteBetweenAStoreAndItsMsyncDoesNotReplaceIt`, `SizeWatchTest.LateDataDoesNotReplaceTheBytesOfAnEarlierMapping`, `ChangeFenceTest.NoFailedTruncateTakesEffectAfterIt` and `MappedFileTest.StoresOfEqualBytesAreWrittenWhileADiskIsAbsent`.
