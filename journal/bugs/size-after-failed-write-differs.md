# The size after a failed write differed between queries

**Found by** the simulator.

**Symptom.** A failed write had stored one copy of its size mark. One query returned its end, and a later one that skipped that server returned the old size.

**Cause.** The server copied the mark only after one to two seconds, and not at all while it was cut off.

**Fix.** A client accepts a size only from disks of two domains, and otherwise copies the marks itself before it returns.
At first it skipped the copy whenever all other domains were slow or silent. It now uses slow servers too, and waits if the file has three or more domains, where no single fault causes that.

**Limit.** With two domains it does not wait, since one paused server must not block a size query. Such a size can still revert:
the one server that answers [cannot tell its mark from an acknowledged one](failed-write-changes-back.md).

**Cost.** A read that needs the size waits for two replies instead of one. A query that races a write may take two more round trips and a flush.

**Tests.** `UnreplicatedMarkTest.IsCopiedByTheQueryThatSeesIt`, `.IsCopiedByTheReadThatSeesIt` and `.IsNotReturnedWhileNoOtherDomainCanTakeACopy`.
