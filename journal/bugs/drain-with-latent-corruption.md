# A drain made data unreadable if another disk had an unnoticed checksum error

**Found by** an independent model-run test of the operator's runbooks. The drain had not ended after 30 s, and reads timed out.

**Cause.** The shard is rebuilt from parity, and the withdrawn disk and the corrupt fragment were two losses in one group.

**Fix.** The command scrubs the other servers before the disk is withdrawn.

**Cost.** A drain takes one scrub longer. [Later errors](late-corruption-blocks-drain.md) needed another fix.

**Test.** `DamageTest.ADrainRepairsTheOtherDisksBeforeItGivesOneUp`.
