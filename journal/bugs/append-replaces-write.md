# An append replaced another host's acknowledged write

**Found by:** an independent model-run check of a recorded history.

**Symptom:** A mount was paused between an append's size query and its write. Another host wrote at the end of
the file and read that back, and the append then landed on it: 38 of 757 records.

**Cause:** The append lock excludes only other appends.

**Fix:** The append [takes its versions first](append-undoes-truncate.md), so a later write wins. For a write
with an earlier version that is still in progress, the append's second size query announces its range. That
query reaches a server that the write's size mark reaches too. Either the append sees the write and moves on,
or the write's acknowledgement names the range, and the writer stores those bytes again before it returns.

Waiting for data past the end of the file to become visible was rejected: a failed write looks the same, so
only a timeout could end the wait.

Announcements are in memory, so [a restart needs more](append-replaces-write-after-restart.md).

**Cost:** Up to 16 ranges in each acknowledgement for a file that has had appends.

**Test:** `AppendOrderTest.AnAppendNeverReplacesAConcurrentWrite`, with and without parity.
