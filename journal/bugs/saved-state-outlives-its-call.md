# What the mount saved for one system call served later ones

**Found by** a model-run test of names and attributes, without any fault.

| Effect | Saved state | Fix |
|---|---|---|
| After two hosts raced to create a file, each unlinked its old checkpoint and got `ENOSPC` or `EDQUOT` for the new one. | For 5 s after an `ESTALE`, each lookup held its file against deletion for 5 s. | A hold ends with the thread's next lookup, open or removal. A deletion that finds one asks `/proc` whether its call has ended. |
| `open` returned a descriptor that gave `ESTALE`, and `getxattr` gave `ENODATA` for a replaced file. | A create saved a snapshot for 5 s, without a hold. | The create's result goes only to the permission check of its own `open`. Only a hold lets an `open` accept an unlinked file. Other snapshots need the registers of their call. |
| After another host's `chmod`, an `O_PATH` descriptor showed and granted the old mode. | A lookup's result answered the thread's next `getattr` within 10 ms. | It is used only if the thread is in a call whose path ends in that name. |

**Cause.** The kernel does not tell a mount where a call ends, and timers stood in for that.

**Other option,** not built: to recognize the `O_PATH` open at its lookup. That misses an older descriptor, after any call that looks the name up without a `getattr`, such as a failed `readlink`.

**Cost.** One read of `/proc/PID/syscall` and of the path for each `stat` and `open` of a closed file. On a machine with a load average of 90, three alternating runs of 6,000 `stat` calls took 0.99 to 1.22 ms for each instead of 0.73 to 0.84 ms in release 0.5.0, and 0.47 to 0.59 ms of the mount's CPU time instead of 0.33 to 0.40 ms. The read runs on another thread, before the size query; to overlap the two is untried.
Without ptrace access, through a symbolic link or by a further hard link, such a call makes a second lookup, and a listing gets no size leases.

**What remains.** Without ptrace access, a hold or snapshot that no request of its thread ends still lasts for 5 s.

**Test.** `SavedCallStateTest`.
