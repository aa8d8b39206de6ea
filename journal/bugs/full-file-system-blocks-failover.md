# A full file system on one server blocked the failover of another

**Found by** a model-run test of the storage servers.

**Symptom.** Another program kept one server's file system full. With three or four domains, the shard of a killed server then never served again, and reads timed out.

**Cause.** An acting owner waits until up to three other domains have saved the membership. Each save created a temporary file, which gave `ENOSPC`.

**Fix.** A save overwrites `membership.spare`, and swaps it with `membership` by `RENAME_EXCHANGE`. Both files have blocks reserved for twice their size, and at least 64 KiB more.
Everything else that waits for a saved membership gains the same.

| Other option | Why not |
|---|---|
| Two slots of a fixed size in one file | Release 0.5.0 would take the file for damaged, so it needs a new format version. |
| The failover does without a server that cannot save | A restore of etcd relies on that number of witnesses. |

**Cost.** One more flush of the directory for each save, and at least 128 KiB on each disk.

**Limits.** A file system that copies on write, or lacks `fallocate` or `RENAME_EXCHANGE`, still needs free space. A snapshot that shrinks frees its file's reserve, which the save allocates again at once.
If another program takes those blocks first, that file can grow only to the end of its last block until space is free.

**Test.** `TmpfsSnapshotFileTest.SavesOnAFullFileSystem`.
