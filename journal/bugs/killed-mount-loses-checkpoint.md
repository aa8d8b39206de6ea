# A rename replaced a checkpoint with the file of a killed mount

**Found by** the fix for [a handled signal](handled-signal-destroys-checkpoint.md), which left it open. A mount was killed with a buffered write, the program ignored the error of `close`, and a rank on another host renamed the file.

**Cause.** Only the mount stored the attribute that refuses the rename.

**Fix.** The loss needs a program that returns from its `close`, so its host is alive, and so is `sf-fuse-abort`. The mount lists the files with unfinished writes in memory that it shares with that child.
The child now holds the mount's own FUSE device, so not even a request that the mount had read ends with the mount. It stores the attributes first, and fails the calls afterwards.

| Other option | Why it was not built |
|---|---|
| A mark in etcd before the first buffered write | It costs two commits for each file and host, all on one record for a shared file. A rename of a file that is still open would have to wait for proof that each marking mount lives. |
| The homes mark the file when a connection with unreleased versions ends | That races with the rename. |
| Each rename asks the homes | It is a size query for each rename, and a server's restart forgets the answer. |

**Cost, counted.** Three stores for each buffered write, and a mutex when a file's buffer becomes used or empty. No message.
While no metadata can change, calls on a mount that has died with buffered writes wait for up to `--timeout`, where they failed at once. The first version of the test hung in that way, with one of two servers paused.

**What remains.** A SIGKILL of the whole control group takes the child too, and so does the death of a mount that is the first process of its PID namespace. `umount -f` ends the calls in the kernel before anything is marked. Only the mark in etcd would cover both.

**Test.** `KilledMountTest`. `tests/known_issues/killed_mount_lets_rename_lose_checkpoint.py` kills the children too.
