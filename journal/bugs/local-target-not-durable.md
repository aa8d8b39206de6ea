# The local target of `cp` could be missing after a power loss

**Found by** an independent model-run test of the operator's tools.

**Cause.** `cp` flushed the data of the temporary file, but not its final mode and times, its rename, the directories that it
had created, or a redirected standard output. New directories of `cluster init`, `cluster up`, `etcd backup` and etcd,
the parents of a server's data directory, and the rename that marks a drained server were not flushed either.

**Fix.** Each of these changes is flushed before its call returns. A directory without read permission cannot be opened for `fsync`, so it takes a `sync`.

**Cost.** One more `fsync` for each local file, and three for each directory. Not measured.

**Test.** `LocalDurabilityTest` compares the final state of each file and directory with its state at an `fsync`.
