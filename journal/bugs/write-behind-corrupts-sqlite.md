# Write-behind corrupted SQLite databases in WAL mode on two hosts

**Found by** a model-run test of [the order of SQLite's index](sqlite-reads-half-written-index.md). One process on each of two write-behind mounts updated 300 rows in each transaction, without any fault.
With `synchronous=normal`, the rows ended at 91 after 149 commits, and another run kept half a transaction. `synchronous=full` and mounts without write-behind were right.

**Cause.** SQLite locks only the `-shm` file during a transaction. Its unlock published the index, while the frames in the `-wal` file were still buffered. The other host then read the frames from before the log's last reset.
With `synchronous=off`, the pages that a checkpoint copies to the database have no `fsync` either.

**Fix.** While a mount has a file `NAME-shm` open, it does not buffer writes to files named `NAME` or `NAME-wal`. Five runs were then right.

| Other option | Why it was not built |
|---|---|
| An unlock flushes all of the process's files | The kernel, or a reader's unlock, can write the index back earlier. |
| The index's write-back flushes the two files | They belong to other event loops, and would have to be found by name. |

**Cost.** Such a database gains nothing from write-behind: about 58 commits in 40 s on a loaded machine, as without it (61), instead of 150. The directory is not compared, so other files with those names are not buffered either.

**Test.** `BufferedWalTest`.
