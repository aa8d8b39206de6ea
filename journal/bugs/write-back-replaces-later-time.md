# The write-back of a mapped store replaced a time that was set later

**Found by** a model-run comparison with ext4: a store, `futimens`, and then `msync`.

**Cause.** A write-back logs its own time, since the mount does not see the store.

**Fix.** Before it sets a modification time, the mount writes the file's stores back and finishes their rewrites, as it already did with buffered writes.

A setter on another host cannot see those stores, and their mount does not know which came first. Keeping the set time would hide a later store from `make` and `rsync`.
So a mount or library that sets the time first has the file's page watchers write back. It uses the announcement of a truncate with the impossible size 2^63, which needs no new format:
a server of 0.5.0 forwards it, and a mount of 0.5.0 drops no page for it. It asks as many servers as a truncate, but takes the first reply, so one paused server does not delay it.

**Cost.** The call waits for those write-backs, and has one more round trip: its median was 3.1 ms instead of 2.5, in one run each at a load of over 100.
It waits 1 s for a paused mount that has cached pages of the file, and 2 s if all the servers that it asks are silent.
Two hosts that stored to one file and set its time 200 times each did not wait for each other's notices: the slowest call took 44 ms, and 36 ms before.

**What remains.** A write-back that ends over 1 s after the notice, as on a paused mount, still replaces the time.
The mount does not extend that timeout, since other writers wait for the notice, and the write-back can need their append lock.

**Test.** `MappedFileTest.AWriteBackKeepsAModificationTimeThatWasSetAfterTheStore` and `AWriteBackKeepsAModificationTimeThatAnotherHostHasSetAfterTheStore`.
`tests/known_issues/write_back_replaces_time_of_other_host.py` expects the remaining failure.
