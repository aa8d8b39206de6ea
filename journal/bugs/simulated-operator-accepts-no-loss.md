# The simulator did not accept a loss that a running server found

**Found by** the simulator, in seed 54730, once in 100,000 seeds.

**Symptom.** After a loss beyond the redundancy, a server stayed `starting`, and the others never became healthy.

**Cause.** The simulator was wrong. The server found flipped bits when it opened its store again to take its shard back. Two other disks were lost, so it
waited for `--accept-data-loss` and logged that, as documented. The simulator set that option only at the start of a process, which had preceded the damage.
The seed passed once the server was restarted with the option.

**Fix.** The simulator sets the option whenever a server opens its store, under the same condition as before. The checks are unchanged.

**Cost.** None.

**Test.** `FailoverTest.LossThatARunningProcessFindsCanBeAccepted`.
