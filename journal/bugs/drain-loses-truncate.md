# `truncate` and `chmod` returned 0 without effect during a drain

**Found by** an independent model-run test of the operator's runbooks. It needed no fault, only a drain that copies the file.

**Cause.** After an `ESTALE`, the mount answers a thread's calls on a deleted file as if they had preceded the deletion. A drain deletes the id, but the file lives on in its copy. `stat` and `O_TRUNC` had the same shortcut.

**Fix.** The replacement records the old id in etcd, and the mount gives `ESTALE` for such an id, so the kernel looks the path up again. The library's `SetAttributes` and truncating `Open` also look it up again. Applying the call to whatever has the name was rejected: the mount cannot tell `fchmod` from `chmod`.

**Cost.** One etcd key for each migrated file. A call that meets two replacements of its name can fail with `ESTALE`.

**Test.** `MountDrainTest.AChangeOfAMigratedFileIsNotTakenForOneOfADeletedFile`. `link_across_two_migrations_is_stale.py` expects that `ESTALE`.
