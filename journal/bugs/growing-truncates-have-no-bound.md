# The list of growing truncates had no bound

**Found by** reading the code.

**Symptom.** Each truncate to a larger size added an entry to the state of the file, which every read and size mark of it processes.
On 8 servers of one overloaded host, after 10,000 of them, a truncate took 72 ms and a read of 1 MiB 36 ms. With 400 concurrent reads, a server used 225 MiB.

**Cause.** An entry hides older fragments past its size. Those can still appear: from a delayed write, an absent disk, or a disk that is rolled back to any earlier time.

**Fix.** Every request for a write's version names the write's end, and the home keeps bounds of those ends for its truncated files. With a truncate's version, it
says whether any write since the last kept truncate can reach past the new size. If no server has one, the truncate hides nothing, and the next truncate replaces it, on the
servers and in the event log. That is a fact about issued versions, so it also holds for late data and old disks. `specs/truncate_merge.pml` verifies it.

A home that has restarted knows no bound, so the next truncate is kept. So is each one of a loop that appends and cuts. For those there is
[a limit](../../docs/guarantees.md#4-overload-delays-calls-and-loses-nothing), past which the truncate fails with `ENOSPC`.

| Option | Assessment |
|---|---|
| Drop an entry once its data is freed | Not built. A rolled-back disk would show truncated bytes again. |
| Turn a growing truncate into a size mark | Not built. A failed write's late data past the new size would appear after the next extension. |
| Only a limit | Not built. It fails programs that grow a mapped file step by step. |
| Drop the entries that hide nothing, and limit the others | Chosen. |

**Cost.** Counted: no round trip or flush; 8 bytes in each write request, and one lookup in the index of each server for a truncate. A server tracks up to
65,536 truncated files instead of 16,384. Disk format 5 and etcd format 7.

**Tests.** `TruncateListTest.*`, `WriteEndsTest.*` and `FileStateTest.AnyMergeOrderKeepsOnlyTheLastTruncateThatHidesNothing`.
