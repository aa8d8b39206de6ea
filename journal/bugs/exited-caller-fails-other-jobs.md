# A failed request of an exited process failed unrelated jobs

**Found by** a repeated test of `run`: 13 of its 16 jobs exited with 74 for a write to another cluster's mount on the same host.

**Cause.** A request outlives its caller if it reads ahead, or after an abort of the connection. The mount took a caller
that `/proc` lacked for a [hidden one](hidden-process-failure-not-reported.md), and told all jobs of that user.

**Fix.** `kill` with signal 0 tells the two apart. For a caller that has exited, only the jobs that opened the descriptor are told.

**Cost.** None.

**Test.** `JobTest.AFailedRequestOfAnExitedProcessDoesNotFailAnotherJob`
