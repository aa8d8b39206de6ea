# A spare that had never stored anything blocked size queries

**Found by** a model-run check of [the fix that added such spares](file-created-during-absence.md).

**Symptom.** A file was created during a failover. After the loss of the acting owner's host, its size query waited, although only one disk with records of the file was missing.

**Cause.** The query may miss one server, and the spare counted as a second.

**Fix.** A query that waits for an absent spare asks the metadata service for the [file id at which its absence began](absent-spare-damages-intact-file.md), and leaves it out for a later file, as it does a rebuilt shard.
That needs format version 9. A query now also does both if its client learns of the failover only while it waits. The rule has no model of its own.

**Cost.** One timer for each size query with parity. While queries wait for such a spare, each client asks at most every 100 ms.

**Limit.** Truncates still wait for the spare's acting owner.

**Tests.** `AbsentSpareTest`
