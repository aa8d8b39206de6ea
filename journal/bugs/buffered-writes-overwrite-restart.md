# A killed job's buffered writes replaced its restart's checkpoint

**Found by** an independent model-run test of the clients.

**Symptom.** With one server down, a write-behind job was killed and started again on another mount. 3 of 8 files got bytes
of the dead job.

**Cause.** An interrupted close let the process be reaped, and its batches took their versions after the failover.

**Fix.** An interrupted close cancels the batches that hold its process's writes through that description. They count as
failed, so a survivor's `fsync` fails. The close first waits until they are a second old, so a healthy cluster still stores
them. `umount -f` cancels all batches. Cancelling by description alone was rejected: a killed child would drop its parent's
data.

The first version recorded the writing thread, and took a finished thread for a dead process. A second model-run test found
that; `AKilledChildLeavesTheBufferedWritesOfItsParent` covers it.

**Cost.** A killed process takes up to 1 s longer to exit.

**Test.** `StalledBufferTest.TheStalledBufferedWritesOfAKilledProcessFail` ([a handled signal no longer ends a `close`](handled-signal-destroys-checkpoint.md))
