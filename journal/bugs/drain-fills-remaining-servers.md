# A drain without room filled the other disks and did not end

**Found by** an independent model-run test of the operator's runbooks. Three servers were 55% full, and overwrites then gave `ENOSPC`.

**Cause.** The check left out the larger parity of narrower groups, and counted servers outside the files' server sets.

**Fix.** The command estimates what each remaining server gets, from each file's layout and its bytes on the drained server, and refuses if one lacks room.

**Cost.** One size query for each file. Writes during the drain can still use the room up; `--cancel` then recovers.

**Test.** `DrainSafetyTest.AShardDoesNotMoveWithoutRoomForMoreParityInItsServerSet`.
