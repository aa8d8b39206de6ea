# `stat` gave a directory's previous time beside other lookups

**Found by** a model-run test of names and attributes, in 3 of 1,255 calls.

**Cause.** The kernel discards the attributes of a lookup if it has applied another reply since the request, even an older one, and answers `stat` from that. The mount detected this only for permissions.

**Fix.** If a reply of the last second had other times, and the caller's path ends in that directory, the mount invalidates the inode. The kernel then sends a `getattr`.
Doing that for every lookup would add a metadata call to each create in a busy directory.

**Cost.** Such a `stat` or `open` of a directory reads `/proc` once more, and makes a `getattr`. A lookup whose path is known to continue does neither.
Reads of `/proc/PID/syscall` for each create, rename and `stat`, counted with `strace` over 400 files in three runs:

| Threads | Without | With |
|---|---|---|
| 1 | 13.0, 13.0, 13.0 | 13.0, 13.0, 13.0 |
| 16 in one directory | 21.8, 21.8, 22.2 | 21.8, 22.0, 21.9 |
| 16, each in its own | 16.4, 17.0, 16.4 | 17.5, 17.0, 16.9 |

**Second fix.** Through a symbolic link, 6 of 164 calls still had the old time. A `stat` whose path lacks the directory's name now counts as ending there, and none of 15,233 did.

**What remains.** The mount recognizes no path without ptrace access, nor one that passes the directory and returns to it through a symbolic link.

**Test.** `DirectoryChangeTest.StatShowsAnotherMountsChangeBesideOtherStats`, which failed in 2 of 4 runs without the fix, and `StatThroughASymbolicLinkShowsAnotherMountsChange`.
