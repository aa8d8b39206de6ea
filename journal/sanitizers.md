# The suite under the sanitizers

Release 0.5.0 had [covered](independent-check-0.5.0.md) 12% of the tests with ASan and UBSan, and 2% with TSan. This model-run pass used
GCC 12 and the flags of `make test-asan` and `make test-tsan`, for 85 minutes on about 8 of 32 cores, at a load average of 100 to 560.

## Collecting the reports

Some tests replace `ASAN_OPTIONS`, so an object with `__asan_default_options` and its equivalents set `log_path` in every executable.
UBSan ignores that path beside ASan, so `abort_on_error` and `handle_abort` made ASan log its stack. `detect_stack_use_after_return` was on.
A preloaded library planted a race, a use after free and an overflow. The race was logged for servers, the service and mounts, and the others
for servers and the service. Real reports came from mounts. With `log_path`, a test passes despite a race in a server, so the logs must be read.

## Runs

| Sanitizer | Commit | Tests | Passed | Skipped | Failed | Not run |
|---|---|---|---|---|---|---|
| ASan, UBSan | 5b078812 | Mount, programs and preload | 1,397 | 2 | 11 | 0 |
| | | Clusters | 309 | 1 | 0 | 0 |
| | | Units | 995 | 0 | 1 | 0 |
| | | Simulation | 702 | 0 | 0 | 225 |
| TSan | 5b078812 | `mount_test` | 582 | 26 | 5 | 0 |
| | 7494636e with 8500dc3b and 4eef4649 | Client, API, and the units of the mount and of `base` | 111 | 1 | 0 | 0 |
| | The same | `preload_test`, in which only `stripeflow` was instrumented | 61 | 0 | 0 | 0 |
| | 0f93fa34 with 2ad9f029 | Tests of the newer commits and of the fixes below, likewise | 33 | 1 | 1 | 0 |

These loads gave no report:

| Load | ASan, UBSan | TSan |
|---|---|---|
| 60 s of recorded calls under faults, with an independent checker | 7,911 calls, no violation | 4,677 calls, no violation |
| Checkpoints under faults, and the end of a write-behind mount, 20 to 25 s each | Right | Right, at 0f93fa34 |
| Killed callers, and readers of changing names under faults, 30 to 40 s each | Not run | No wrong answer was printed |
| Random data calls with mappings and async I/O, 40 s | Not run | 3 errors in 232 rounds: the [known](../docs/known-issues.md) `EIO` after a mapping has lost its pages |
| `simulate` | 12 seeds | Not run |

## Reports

| Report | Tests | Result |
|---|---|---|
| [An overflow in `close`](bugs/close-overflows-progress-time.md) | 3 | Fixed. No ASan build of the fix was run. |
| [A leak at the end of a mount](bugs/directory-cursors-leak-at-unmount.md) | 1 | Fixed. No ASan build of the fix was run. |
| A race on a descriptor number, between threads with separate tables | 2 of 80 repetitions of one test | A false report, whose suppression needs a stack that TSan had lost. That thread now opens its file without the interceptor. The rate after that was not measured. |

An attempt to replace the suppressions of those threads by `AnnotateIgnoreWritesBegin` gave 21 reports at once, since TSan records an `open` regardless.

## Failures without a report

| Test | Reason |
|---|---|
| `TheStalledBufferedWritesOfATerminatedProcessFail`, TSan | [A bug](bugs/terminated-process-waits-for-buffered-writes.md), now fixed. |
| `ManyLargeCallsKeepTheirBytes` and `AWriteSurvivesTheReuseOfItsSlot...`, TSan | [A bug](bugs/io-uring-fails-before-the-probe.md), now fixed. |
| `ACallThatFailsForALostServerFailsTheJob`, ASan, 7 of 8 runs | One `open` or `fstat` succeeded, presumably under its size lease. The test now waits for that term after the kill, and passed 6 of 6 runs. |
| `ACrashOfTheMountEndsAWaitingWrite`, TSan | The writer got SIGBUS, so the crash preceded its store. The test now waits for that store. |
| `AReadOnlySharedMappingShowsTheFile...`, TSan, 3 of 86 runs | Old bytes after another mount's write. In a larger copy of the case, both stale rounds had a read that waited for over 1 s, which suggests the limit of a paused mount. Without TSan, 379 rounds were right. |
| `NoIncrementIsLostWhileBothMounts...` and `StoresAtTheEndOfAGrowingFile...`, ASan with the preload library | **Wrong bytes although `msync` had succeeded**, in two concurrent runs of 283 and 389 s. The mounts were probably silent for over 1 s, but that was not shown. Both passed without the library, and under TSan at 0f93fa34, which has later fixes for paused mounts. |
| `AnUnmountFailsTheJobsThatHaveUsedTheMount...`, ASan | **A job exited with 0 after the unmount.** The mount confirms a job's end until its connection is aborted, which its hidden clone or another mount namespace can delay. That cause was not shown. It passed 3 of 3 further runs. |
| `AWriteBackOfSeparateRangesEnds...`, ASan | It exceeded its 40 s, and took 6 s alone. |
| `RenamesOutOfADirectoryDoNotKeepItsOldParent`, ASan | `..` was old after the test's 200 ms. It passed twice alone. |
| `TheRetentionOfOrphansEnds...`, ASan | It exceeded 900 s. It takes 48 to 97 s without a sanitizer, and was not repeated. |
| `ALargeWriteFillsLittleSharedMemory`, ASan | It limits `RssShmem`, which was 40 MiB before the write, with the test's executable on tmpfs. |
| `WithoutBackingFiles.Mappings`, TSan | Its launcher had not been built. It was not repeated. |

## Not run

- The slowest 225 tests of the simulation, with `Simulation.RandomSeeds`.
- ASan and UBSan on any commit after 5b078812.
- TSan on the tests of programs and on most tests of clusters. The preload library is never instrumented.
- The 308 models, which run no code of the product, and the suites that a sanitized build leaves out: expected failures, seeded bugs, fuzzers and installation.
