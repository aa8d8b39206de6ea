# A failed write to a failed-over shard appeared under a read lease

**Found by** the simulator, in seed 29715, once in 100,000 seeds. Reading the code showed the case of the return.

**Symptom.** One client read the bytes of a write that had timed out. Another then read the older bytes from its read-ahead cache. No acknowledged write was missed.

**Cause.** The write had stored a copy at a delegate, but had not sent the location. The acting owner found the copy a second later, in a listing,
and served it without recording a change. The catch-up of a server that returns could do the same to a range that clients had already read.

**Fix.** An acting owner that lists an uncached copy without a group records a change, and waits for the file's read leases before it uses the listing.
A server that returns grants no read lease until it has caught up, and records a change for each copy that it adds.

**Cost.** Such a listing waits up to a read lease, and clients fetch the file's cached bytes again, even if the copy's group is only on a silent server.
Read-ahead is off for a file while one of its homes catches up after a failover.

**Tests.** `LateCopyTest.*`.
