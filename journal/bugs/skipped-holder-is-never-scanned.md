# A write stayed lost although its parity had returned

**Found by** a review of the [rollbacks that no start can notice](../rollback-limits.md).

**Symptom.** A shared array returned to a snapshot from just before a write, and the holder of that write's parity stayed down. After the holder's return, the bytes still had their old value, and nothing reported that.

**Cause.** The home's catch-up skipped the absent holder, and never asked it again.

**Fix.** The home scans each skipped peer when its disk returns, also after a rebuild, and adds the members that it lacks as missing fragments. Parity then restores them, or they give `EIO`.
Until that scan, the home refuses passes that use the peer's disk, since they would free the group. `specs/late_scan.pml` verifies that (485 states), and fails with each of five weakenings.
With format version 9, two variables keep the pending scans across restarts.

The peer may have only a commit record, which proves the rollback but does not name the bytes. With format version 9, the home therefore also asks for a position past the end of its log.
On either evidence, it logs an error, and `cluster status` and `doctor` report a problem until it restarts.

| Option | Verdict |
|---|---|
| Scan from the stable position, which needs no new variable | Not built. It lists 15 minutes of intact writes after every such crash, including fragments that the home has freed since. |
| Keep the pending repair in etcd until the peer returns | Not built. The server would stay `rebuilding` for as long. |
| Restart as a stale disk | Not built. Two such servers mark all their older bytes as damaged, including those written since the crash. |
| Mark files as damaged on any late evidence | Not built. The evidence may be the parity of a write that was never acknowledged, beside one rolled-back disk. |

**Cost.** Counted: two calls to the peer and one to a metadata service from each home that has skipped it, and four records. `cluster status` makes one more call to each server. If the peer has stored a new group of that home by then, it also lists its groups in recent files. Passes with the peer wait for that.

**Limits.**

- Reads miss the write while the holder is absent.
- A write whose parity was rolled back too reads as its old value for good. It is not even reported if no returning peer has a record from after the snapshot, or if that peer did not restart and has already stored a later position.
- Before format version 9, a restart of the home after its repair ends the pending scans. From then on, only those of its latest crash outlast a restart.

**Tests.** `SkippedHolderTest`, `LateScanTest` and `KnownRollbackIssueTest.AWriteWhoseParityIsRolledBackTooGivesEio`.
