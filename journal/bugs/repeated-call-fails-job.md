# `run` exited with 74 after a call that the program had repeated

**Found by** a model-run test with gfortran. **Partly open.**

**Cause.** The mount reported each `EINTR` at once.

**Fix.** It keeps the report until the job ends, and drops it if the same thread repeats the call, which then reports any failure by itself. These count as repetitions:

| Call | Evidence |
|---|---|
| A read or write at an explicit offset | It has the interrupted request's offset, and the same end. |
| `fsync`, `stat` and `open` | The same request, system call, path and flags |
| A write by libgfortran | The preload library sees its caller's address, and announces the repetition. |

**Second fix.** A model-run test of that fix ignored a read's `EINTR`, wrote a result from the unfilled buffer, and read the same range in its next step. `run` exited with 0.
Now a read, `stat` or `open` cannot be repeated once its thread has sent a write, copy or rename to that mount. A signal handler that writes there thus causes a 74 again.
A result that goes elsewhere, or through another thread, still makes the later call look like a repetition.

**What remains.** Any other read or write at the file offset. A program that repeats it makes the same calls as one that ignores the error and goes on to a next block with the same bytes, as unchecked `fwrite` calls of zeros do.
That one loses a block, so comparing registers and checksums would turn a wrong 74 into a wrong 0. Changes such as `chmod` and `ftruncate` are not compared either.

**Cost.** For these calls, `--abort-on-error` acts only at the end of the process's `run`. Each request tests one flag.

**Test.** `JobTest.AnInterruptedCallFailsTheJobUnlessItIsRepeated` and `AWriteThatGfortranRepeatsFailsNoJobWithTheLibrary`. `tests/known_issues/repeated_write_fails_job.py` and `later_read_hides_ignored_interruption.py` expect the failures.
