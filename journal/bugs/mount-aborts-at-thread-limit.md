# The mount aborted, crashed or hung with many threads

**Found by** independent model-run tests: one reached `RLIMIT_NPROC`, and one crashed a mount with 21,596 threads by sending libaio calls to mapped files beside a paused server. **Partly open.**

| Symptom | Cause | Fix |
|---|---|---|
| An abort at the limit | Two places started a `std::thread` without catching its exception, and a pool without any thread failed a check. | Only the call that needs the thread fails, and each event loop starts its first worker with the mount. |
| The crash | Probably the limit of 65,530 memory mappings, at three for each thread. With 63,800 mappings used up by a preloaded library, the same load crashed a mount with 375 threads. | All pools of a process have at most 4,096 threads together. |
| The crashed mount hung its calls. | The core dump waits for all threads, even with `ulimit -c 0`, and some waited for the mount's own replies. No thread had exited, so its children aborted nothing. | They also act once `/proc` has shown a core dump for 5 s. |
| `SEEK_END` gave `EIO` after a burst. | Idle threads still filled the limit. | The start of a thread for a system call on the hidden directory waits up to 6 s for them to end. |
| Calls could hang after the limit was gone. | A pool started threads only for new jobs, and write-backs could take all threads of the pool whose jobs they wait for. | A pool tries again every 2 s. The write-backs before reads and writes have their own pool, of 129 threads for each event loop and 1,024 in all besides. |

**Measured** with 512 libaio writes to four mapped files, a pause of all servers for 3 s, and a `pids` cgroup, in one run each:

| Spare threads | Before | After |
|---|---|---|
| 20, 60, 200 | Not run, except that 60 succeeded with six files | All calls succeed. |
| 10 | `SEEK_END` gives `EIO`. | All calls succeed. |
| 5 | The same, after 5 s | The same, after 23 s |
| 2 | The writes hang. | The same |

A build with a bound of 150 threads survived the load with the used-up mappings. The bound of 4,096 itself was not reached in any test.
A first version let each call wait its own 6 s, and with five spare threads the load did not end within 40 s.

**Cost.** Once the stalled calls of several mapped files fill an event loop's write-back pool, those of its other mapped files with stores wait too. After a core dump of over 5 s, the mount's children no longer report later calls to `run`.

**Test.** `ThreadPoolTest.StartsAThreadForAQueuedJobOnceThatIsPossibleAgain` and `EvictionTest.ACrashOfTheMountEndsAWaitingWrite`. Root is exempt from the thread limit, so `ThreadLimitTest` leaves the mount no address space for another stack.
