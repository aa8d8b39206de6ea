# `run` exited with 74 after a call that the program had repeated

**Found by** a model-run test with gfortran. **Partly open.**

**Cause.** The mount reported each `EINTR` at once.

**Fix.** It keeps the report until the job ends, and drops it if the same thread repeats the call, which then reports any failure by itself. These count as repetitions:

| Call | Evidence |
|---|---|
| A write at an explicit offset | It has the interrupted request's offset, the same end and the same checksum. |
| `fsync` | The same request and system call |
| A write by libgfortran | The preload library sees its caller's address, and announces the repetition. |

**What failed.** The first version also counted an equal read, `stat` or `open`, and did not compare a write's bytes. A model-run test ignored a read's `EINTR`, wrote a result from the unfilled buffer, and read the same range in its next step. `run` exited with 0.
The second version ended the repetition at the thread's next write to that mount, which missed a result that goes elsewhere. A program can add the unfilled buffer to a sum without any system call, so no rule can tell it from one that repeats.
Those three calls therefore fail the job again, as in 0.5.0. The calls in the table leave the file as if the first had succeeded, whatever the program meant.

**What remains.** Reads, `stat`, `open`, and any other write at the file offset. A program that repeats such a write makes the same calls as one that ignores the error and goes on to a next block with the same bytes, as unchecked `fwrite` calls of zeros do.
That one loses a block, so comparing registers and checksums would turn a wrong 74 into a wrong 0. Changes such as `chmod` and `ftruncate` are not compared either.

**Cost.** For these calls, `--abort-on-error` acts only at the end of the process's `run`. Each request tests one flag.

**Test.** `JobTest.AnInterruptedCallFailsTheJobUnlessItIsRepeated` and `AWriteThatGfortranRepeatsFailsNoJobWithTheLibrary`. `tests/known_issues/repeated_write_fails_job.py` expects the failure.
