# `scrub` exited with 0 while a server was dead

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A killed server had failed over, and `scrub` reported `is_complete`.

**Cause.** The acting owner answered for the absent disk.

**Fix.** The scrub is incomplete if a disk is absent and not rebuilt, or if a shard changes its owner meanwhile.

**Cost.** A restart of any server during a scrub makes it exit with 1.

**Test.** `DamageTest.ScrubFailsWhileADiskIsAbsent`
