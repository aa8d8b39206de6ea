# `scrub` reported an intact file as lost after transient read errors

**Found by** an independent model-run test of the fixes to `scrub`.

**Symptom.** The scrub verified every byte, and exited with 1.

**Cause.** A fragment stayed in the table of unrecoverable ones until a later pass, and `scrub` now reports that table.

**Fix.** The scrub removes each fragment that it has verified from the table.

**Cost.** None.

**Test.** `DamageMarkTest.ScrubClearsTheDamageOfTransientReadErrors`
