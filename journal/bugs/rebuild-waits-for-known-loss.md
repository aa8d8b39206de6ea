# A rebuild waited for lost data that had been overwritten

**Found by** the simulator.

**Symptom.** Two disks were emptied, and the damaged file was rewritten. A further server then died, and its rebuild had not ended after 600 s.

**Cause.** A pass restores every member that its groups have outside its window, since it does not know which are dead. One such dead
fragment had a broken group, and its recovery waited for the absent disk.

**Fix.** The recovery of a dead fragment waits for no disk. The pass keeps that group, and the pass over its own window frees it.

**Cost.** None.

**Test.** `DamageMarkTest.LostDataThatIsOverwrittenDoesNotBlockALaterRebuild`
