# A rename replaced a checkpoint with the file of a killed mount

**Found by** the fix for [a handled signal](handled-signal-destroys-checkpoint.md), which left it open. A mount was killed with a buffered write, the program ignored the error of `close`, and a rank on another host renamed the file or its directory.

**Cause.** Only the mount stored the attribute that refuses the rename, and nothing checked a directory's files.

**First fix, since removed.** The child `sf-fuse-abort` held the FUSE device and marked the files from a table in shared memory. It missed a SIGKILL of the whole control group, `umount -f` and directories.
A dead or stopped mount also blocked its calls for up to `--timeout` while no metadata could change.

**Fix.** A [write intent](../../docs/internals/mount.md#write-behind) in etcd precedes a file's first buffered write, and a successful `close` or `fsync` removes it. Nothing runs at a death.
A rename that finds an intent probes its session, as [a lock query](sqlite-trusts-index-of-killed-mount.md) does (`specs/write_intent.pml`). The table and the child's work are deleted.

A mount that had been cut off also marked a file that another host had emptied, rewritten and extended with `ftruncate`. The emptying now deletes the intent, which tells the mount.

A model-run test of the operator's tools found that a copying drain beside a paused writer left the copy unmarked. The intents now move to the copy, and their later changes follow them.

The first version buffered no write while one of two witnesses was down, because its query of the active format waited for them. `BufferedWriteFailureTest` found that.

| Other option | Why it was not built |
|---|---|
| The intent in the transaction of the create | It saves one commit, but only for the creating host. A rank's `O_TRUNC` would then delete the intents of ranks that have only opened the file. |
| One intent for each mount and directory | A death would refuse the complete files too, and each rename would probe every host. |
| A directory's rename reads all intents | With a directory for each of 20,000 ranks, that is quadratic. The index by path makes it one range. |
| A key for each ancestor | It multiplies the writes by the depth. |
| The homes mark the file when a connection ends | That races with the rename. |
| A truncate probes the writers before it deletes their intents | Each restart with `O_TRUNC` would wait for the dead mount's lease. |

**Cost, counted.** For each file and host, two more requests to the service. The first puts the intent, its index entry (not in the root directory) and, once for a file, its record. The second deletes both keys.
A mount has one request in progress, with up to 256 changes, and one session. No outcome is stored and no witness flushes. A program that calls `fsync` after each write pays that each time.
A rename, link or emptying truncate of a file that was ever buffered reads one more range, and a directory's rename also reads its ancestors.
A rename waits up to 2 s beside a living writer, and about 12 s after a death.

Files of 4 KiB that are created, written and closed each second on one write-behind mount, with three servers in memory. The runs alternated, at a load average of about 50:

| Processes | Before | After |
|---|---|---|
| 1 | 125, 106, 130 | 77, 73, 72 |
| 32 | 1,015, 950, 1,084 | 728, 713, 693 |

Many hosts were not measured.

**Links, moves and truncates.** A model-run review and a model-run test found three ways around the check, each of which published an incomplete file.

| Between two buffered writes | Cause | Fix |
|---|---|---|
| An ancestor moved to another parent, or another host linked the file. | The index has the file's path as of its first write. | That call stores one key that names the affected range of intents. A directory's rename also reads those ranges, and decides by each file's current names. |
| Another host emptied the file (4 of 4 runs). | That deletes the intent, and a mount that only writes did not learn of it. | A truncate raises the `mark_version` of each home, and ends the writer's exclusion there. A write that sees both replaces the intent. |

Rewriting the index entries would not fit one transaction for a large directory. A directory's rename now reads one more range, and so does a link of a file that was ever buffered. A move to another parent also reads its ancestors again.
While a moved directory has intents, every rename of a directory reads them.

**What remains.**

- Before format version 9 is active, a killed mount marks nothing, as in release 0.5.0.
- A truncate goes unnoticed until a write reaches a home that has had one under the same intent. The versions of different homes cannot be compared.
- A truncate, link or move that overlaps the addition of the intent can miss it. That would need a comparison of a whole range in etcd, which the batching of transactions lacks.
- A file below more than 64 directories can have no index entry, so it is not buffered. A review found that it was at first: the rename of a directory published 0 of 200 bytes.

**Test.** `KilledMountTest`, `CutOffWriterTest`, `FailedBufferedWriteTest.TheDirectoryOfTheFileGetsNoNewName` and `WriteIntentTest`.
