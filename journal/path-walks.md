# One call for a path

## Problem and roofline

The kernel may cache no name, so each component of each path was a serial call of the metadata service. On [107 machines](machines-after-0.5.0.md), a create and a rename two directories deep made 10.6 lookups of 100 ms each.
The kernel's `fuse_request_send` tracepoint shows 9 lookups and 5 to 6 `getattr` requests for such a file: three passes through the directories, each with a request for the mount point.

The roofline is one lookup for each system call, and a commit for each change: four round trips for this file. While no name changes, it is no call at all.

## Options

The difficulty is to prove that a result is not from an earlier system call. No request marks the end of one, and two calls can have equal arguments.

| Option | Outcome |
|---|---|
| Concurrent lookups with the ids that the kernel knows | No new message, but a file could be read before its directory's permissions, which no serial walk does. Not built. |
| A lease on directories alone | It would survive a checkpoint's creates. But a lookup also gives the kernel a directory's times, and each `rmdir` would wait. Not built. |
| Predict the kernel's next request, without reading `/proc` again | A symbolic link outside the mount ends a walk early, and a later call gets the rest. `AnUnfinishedWalkAnswersNoLaterCall` shows it. |
| **One message for the rest of the path, and the same arguments at each use** | Chosen; `specs/path_walk.pml`. An identical call repeats the first lookup, which replaces the walk. |
| **Answer a rename's second pass from the first** | Chosen; `specs/rename_walks.pml`. Only the source's lookup proves that it was the second, and otherwise the call is repeated. |
| **Fetch the walk with the request for the mount point** | Chosen while walks take over 10 ms; `specs/root_walk.pml`. It needs that request in every call, which a fast service does not repay. |
| **Pass the shared cache lease on** | Chosen; `specs/mount_lease.pml`. It needs no `/proc`. A lone service now shares its lease too. |
| Commit a `mkdir` outside the lock, between the kernel's two attempts | A concurrent `chmod` could fail the second attempt after the directory exists. Not built. |

The first proofs assumed that a call's path keeps its way into the mount. That [was wrong](bugs/identical-call-gets-earlier-walk.md), so each use of a walk now checks the way.
The bounds of 1 s for a thread to process a reply are those of the [directories' permissions](mount.md).

## Each change's gain

One build with a switch for each change. `many_files` on two mounts, with 100 ranks each and 15 files of 128 KiB for each rank; 16 servers, three services, and a proxy that adds 30 ms to each call.
Three alternating runs on 32 cores at a load average of 130 to 230, which fell meanwhile, so the counts are better evidence than the times. Each row adds to the one before. The last four ran beside the first three.

| Change | Lookups for each file | Seconds | Median rename, ms |
|---|--:|--:|--:|
| None | 10.9; 10.8; 10.5 | 39.7; 31.7; 21.8 | 822; 723; 522 |
| Walks | 4.1; 4.0; 4.0 | 20.3; 12.2; 12.7 | 412; 287; 318 |
| The early lookup of a `mkdir` | 4.1; 4.0; 4.0 | 18.9; 13.9; 14.3 | 496; 320; 378 |
| One fetch for a rename | 3.3; 3.0; 3.0 | 23.3; 15.0; 10.6 | 536; 317; 222 |
| A walk answers `getattr` for a directory that the mount is changing | 2.8; 2.7; 2.7 | 18.5; 12.4; 10.8 | 298; 236; 197 |
| Walks fetch the mount point | 2.6; 2.5; 2.5 | 16.8; 12.1; 12.4 | 242; 186; 182 |
| The mount point's request fetches the walk | 2.1; 2.1; 2.1 | 16.4; 9.0; 8.2 | 213; 112; 104 |

The change for `mkdir` gains nothing here, since the walk has its name already. It serves relative paths and format version 8, where a test counts the lookups; neither was timed.
Five directories deep, with 20 ranks, 16 ms, and without the fifth and the last change, one run each: 2.8 lookups instead of 24.3, and 3.6 s instead of 12.8.

1,000 files of 3,901 bytes in one directory, with 64 servers and no delay. Three alternating runs with a high CPU weight, at a load average of about 200, in files a second:

| Workload | Neither | Walks | Walks and the lease | Lookups for each file |
|---|--:|--:|--:|--:|
| 64 threads create | 949; 970; 1,163 | 1,053; 1,112; 1,131 | 994; 1,155; 1,145 | 1.8, 1.7, 1.7 |
| 64 threads read | 1,311; 1,185; 1,298 | 1,361; 1,308; 1,527 | 1,546; 1,614; 1,703 | 3.7, 3.0, 1.1 to 1.7 |
| `ls -l` | 657; 651; 703 | **534; 430; 617** | 894; 1,294; 975 | 5.1, 3.0, 0.1 to 0.4 |

## Costs

- Each use of a walk reads `/proc` on another thread. That costs more than a lookup from the cache of a service on the same host, as the bold figures show. It applies while one service holds the exclusive lease.
- The mount's CPU time for each file of `many_files` hardly fell: 2.5 to 2.6 ms before, and 2.1 to 2.7 ms after. It gets about 10 `getattr` requests instead of 6, because a delayed result has a shorter timeout.
- After 256 reads without a change, the next change waits 25 ms with a lone service too.

## Wrong guesses

- **That the count of lookups shows the serial calls.** Many threads share one lookup of the mount point or of a busy ancestor, and each waits up to two round trips for it. Only a trace of one thread's requests showed that.
- **That a walk must not answer `getattr` after the mount's own change.** The other ranks' `mkdir` calls then cost each pass a round trip.
- **That equal calls have equal registers.** libc leaves the unused arguments undefined, so the first test of the rename passed without the safeguard.

## What remains

- **A host's `mkdir` calls in one directory are serial commits.** At 30 ms, 100 of them are at least 3 s of the 8 to 9 s above.
- **`ls -l` is six requests for each file,** of about 90 to 130 µs each on the busy host. A profile shows mostly wake-ups of threads. `rm -r` is one commit for each file, 3.2 of 3.8 ms.
- **A create still holds the directory's lock for three requests and two reads of `/proc`.** The slowest open of 20,000 ranks was 8.3 s with the first of these changes. Reading `/proc` on the thread that receives the request would save four of about 14 wake-ups; it was not built.
- **A server's failure still makes the creates in progress serial.** Their second attempts can now use a walk; that was not measured.
