# io_uring writes got `EIO` in a mount's first milliseconds

**Found by** `AppendTest.TheAppendFlagNeverOverwritesTheDataOfAnotherMount/IoUring`, which failed in 5 of 65 runs at a load of about 250.

**Cause.** The mount serves calls while it probes whether the kernel advances io_uring's file offset, and guarded them as if it did not.

**Fix.** A guarded read or write waits for the end of the probe, and passes if that has shown no need for the guard.

**Test.** That one. No test forces the race.
