# The write-back of a mapped store replaced a time that was set later

**Found by** a model-run comparison with ext4: a store, `futimens`, and then `msync`.

**Cause.** A write-back logs its own time, since the mount does not see the store.

**Fix.** Before it sets a modification time, the mount writes the file's stores back and finishes their rewrites, as it already did with buffered writes.

**Cost.** That call waits for the write-back. A file without a writable mapping pays nothing.

**What remains.** If another host sets the time, the mount with the dirty page does not know which came first. Keeping the set time would hide a later store from `make` and `rsync`.
A fix needs a new request, with which each `utimensat` makes the file's watchers write back first. It was not built: it adds a round trip for each file of `cp -p` or `tar`, and two watchers' write-backs can wait for each other's notices.

**Test.** `MappedFileTest.AWriteBackKeepsAModificationTimeThatWasSetAfterTheStore`. `tests/known_issues/write_back_replaces_time_of_other_host.py` expects the remaining failure.
