# The mount's tests on Linux 6.1 and 6.12

**Problem.** Debian 12 has Linux 6.1, but the tests run on a much later kernel. In the [check of 0.5.0](independent-check-0.5.0.md#sanitizers-and-linux-61), seven tests of appends, creates and holes failed or timed out on 6.1, and were not repeated.

**Method.** Debian's kernels 6.1.197 and 6.12.124 ran in QEMU without KVM, as root, with the host's `/usr` over 9p and `norandmaps`. The host's load average was 60 to 260 on 32 cores.

| Guest | Outcome |
|---|---|
| One with 4 CPUs and the host's clock, three tests at a time | The three tests of holes passed. The next six failed or timed out. In three, the cluster had not started after 2 minutes, and in a fourth the servers kept losing their leases. The guest got about one core. |
| **Up to four with one CPU each, and `-icount shift=0,sleep=off`** | The guest's clock counts instructions and skips idle time, so a busy host causes no timeout. The same six tests passed, in 16 to 35 s each. |

So starvation probably also caused the seven earlier failures, whose names were not recorded. A guest with one CPU shows no race that needs two.

## Results

| Kernel and commit | Tests | Passed | Skipped | Failed | Not run |
|---|---|--:|--:|--:|--:|
| 6.1, 5b078812 | The 608 of `mount_test` | 346 | 75 | 2 | 185 |
| 6.1, 5b078812 | 37 scripts of `tests/known_issues` | 32 | 4 | 1 | 0 |
| 6.12, cf406964 | 16 cases of `mount_test`, mostly expected failures | 15 | 0 | 1 | 0 |
| 6.12, cf406964 | 28 of the scripts | 26 | 1 | 1 | 0 |

On 6.1, all tests of holes, concurrent creates, the order of appends and large appends passed. 60 of the skipped tests need backing files.
Those that did not run for lack of time are, but for two, the cases of parameterized tests: above all 57 of the 72 of `AppendTest`, and those of libaio and io_uring. The preloaded tests and `tests/mount/programs` did not run.

No failure was a bug of the product:

| Test | Cause | Change |
|---|---|---|
| `GuardedRingTest.AnOlderEntryAdmitsNoCallWithoutODirect`, on 6.1 | It expected `EIO` for a linked read at the file offset. There the read succeeds, and the kernel advances the offset. | Before 6.12 it accepts that, and it now checks the offset on every kernel. It passes on both. |
| `MountEvacuationTest.StatfsNoLongerCountsADrainedServer`, on 6.1 | The guest's temporary file system had 2 GiB, which limited the capacity of three servers of 1 GiB. | None. It passed with a larger one. |
| `io_uring_overwrite_after_sendfile_is_stale.py`, on both | Its bug did not show. | It is skipped before 6.18. |
| `LostWatchTest.SendfileAtACachedLastPageFailsOnADeadMount`, on 6.12 | Its bug did not show in 8 attempts. On 6.1, the test of a later commit had none in its first attempts, and then filled the guest's file system. | Before 6.18 it expects the right result. That was not run on either kernel. |

The bound of 6.18 is a guess: no kernel between 6.12 and the host's was tried.
The expected failure of `EvictionTest` also missed its bug once on 6.1 and five times on 6.12, and [was repaired](relaxed-checks.md#repeated-runs).
