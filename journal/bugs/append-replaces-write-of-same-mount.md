# An append replaced a `pwrite` under `run` on the same mount

**Found by** an independent model-run test of the clients: 123 to 191 of about 1,900 acknowledged blocks, without a fault.

**Cause.** A write [repeats appended bytes](append-replaces-parallel-write.md) unless its client has written them again. The flag that excludes
appends from that rule was never passed. Only the library's writes, which take no inode lock, overlap an append of their own mount.

**Fix.** An append passes the flag.

**Test.** `Preloaded.AppendOrderTest.AnAppendNeverReplacesAConcurrentWriteOfItsMount`.
