# Bytes of a failed write that had been read returned to the old value

**Found by** the simulator, whose checker was then relaxed. A script showed it on real processes.

**Symptom.** A write stored its data and timed out before its parity. A read returned the new bytes. After the home
failed over, the next read returned the old ones.

**Cause.** A home could not tell a fragment with parity from one without, and showed both.

**Fix.** The writer confirms its fragments once their groups are durable. A read of an unconfirmed fragment first finds its group, or has
a mirror stored. A logged version bounds the unconfirmed fragments across a restart.

| Option | Assessment |
|---|---|
| Hide a fragment until its writer commits it | Not built. It adds a round trip to each write, and a restart still forgets the commits. |
| Ask the holder at each read | Not built. Reads of acknowledged data would depend on a second server. |
| Protect with a pass | Only in the background. A pass needs every server of the file, and a paused one is the usual cause of the failure. |
| Wait when no other domain has a disk with room | Not built. With two hosts and one down, each attempted overwrite would make its range unreadable. Such reads still return unprotected bytes. |

**What cannot be fixed.** Take two domains, of which B is absent. A has an unconfirmed fragment. Its disk is the same whether the write failed, or was
acknowledged with parity on B and its confirmation was lost. A must return the bytes in the second case, since the loss of one domain fails no call.
If B then returns and A is lost, B alone must answer, and has never seen them in the first case. The same holds for a size while B is paused.
Only waiting for both domains avoids it, which makes acknowledged data unreadable after a single fault. A commit record before the acknowledgement
only moves the doubt to that record.

**Full disks** were first given the same exception. But if all holders answer and none has restarted, they prove that the write was never acknowledged. The home now frees
such a fragment when no holder has room for its mirror, so the read returns the old bytes. That read waits until the write is about 6 s old. Only the case in which the write may have been acknowledged remains.

**Cost.** One small message without a reply to each home of a write, shared by concurrent writes; a log record every 2 s on a busy server; a new log variable.
The first read of a failed write takes up to 0.2 s longer, and waits while no server of another domain answers and none has failed over. After a crash, that wait also applies
to the writes of the last seconds. A chunk that arrives over 2 s after its version may be sent twice.

**Tests.** `FailedWriteTest.Bytes*` and `ExhaustedReserveTest.FailedWriteWithoutRoomForAMirrorKeepsTheOldBytes`. The random runs again require that what was read stays when shards move.

## The remaining case (open)

With two domains, the bytes revert if A stops within about 1.2 s of B's return (simulator, one small file), before a pass has added parity. A's disk may be intact: its failover is enough.
`FailedWriteTest.BytesThatWereReadSurviveAFailoverAtTheReturnOfTheOnlyOtherDomain` expects that failure.

| Option | Assessment |
|---|---|
| No failover until the other domain's repair has ended | Not built. That can take hours, in which the loss of A would stop all reads, also in the usual case without any failed write. |
| A notes in etcd that it has shown such bytes, and does not fail over until a pass has protected them | Not built. It costs nothing otherwise, but needs a new key and message. The loss of A's disk would still revert them. |
