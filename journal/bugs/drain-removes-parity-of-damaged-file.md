# A drain removed the parity that a returning disk needed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A group had a checksum error on one server, and its second member on a dead server that was rebuilt without it. `server drain --migrate` removed the
healthy holder of the parity. When the dead server returned, the corrupt unit gave `EIO` for good.

**Cause.** [The earlier fix](drain-removes-only-copy.md) checked for damaged files only if the drained server was the dead one. A move leaves the parity of such a group behind.

**Fix.** While another server is rebuilt or catching up, a damaged file of the drained server refuses the move. If another server is rebuilt during the drain,
the command scrubs again after the move, and takes the disk back.

**Cost.** Until a dead server is back or removed, a drain also scrubs the drained disk, and needs its damaged files to be replaced first.

**Test.** `DamagedDrainTest.ADrainKeepsTheParityThatTheDiskOfARebuiltServerNeeds`.
