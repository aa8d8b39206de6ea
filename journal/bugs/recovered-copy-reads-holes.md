# A copy read as holes while it was being recovered

**Found by:** reading the code.

**Symptom:** A disk was lost between a restore and `reclaim --recover-copies`. While that command ran, or after it
was killed, the bytes of that disk in a recovered file read as zeros.

**Cause:** The command gave each copy its name first, and then ordered the repairs that cover it.

**Fix:** The command only stages the replacements. The restore that orders the repairs executes them, while no server has a lease.

**Cost:** One more transaction for each file. Calls wait while the replacements run, one at a time.

**Test:** `LifecycleTest.ARecoveredCopyReadsNoHolesFromADiskThatWasLostAfterTheRestore` reads throughout the command.
