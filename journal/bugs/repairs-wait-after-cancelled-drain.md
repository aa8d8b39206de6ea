# A withdrawn server and the repairs of full disks waited for each other

**Found by** seeds 24793 and 53672 of `simulate` on 904aa23, the only failures among seeds 1 to 100,000.

**Symptom.** Both runs have two failure domains, nearly full disks, lost disks and a cancelled drain. 300 s after the last fault, the server of that drain was
still `withdrawn`, and three others were `rebuilding` with "a disk has no room for data or parity". No read was wrong.

**Cause.** The drain was a wrong guess. In both logs the server had given up its shard as too slow, and was then rebuilt onto the others.
A rebuilt server did not return while another domain lacked records, since it could not give its shard up again. That domain's repair waited for room.

**Fix.** During another server's repair, it asks one random live server a second for its space. If that has less than 1/16 left, reserves included, the usual return delay applies.

**Cost.** One status request a second in that state (counted). A server that returns this way and is still unfit keeps its shard until the repair ends.

**Test.** `WithdrawnServerTest.ReturnsAfterItsRebuildIfAnotherRepairLacksRoom`. Both seeds pass with only this change, which proves little: it alters their schedules.
