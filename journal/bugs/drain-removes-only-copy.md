# A drain removed the only disk that could restore some data

**Found by** an independent model-run test of the core.

**Symptom.** A dead server was rebuilt beside a checksum error. `server drain --migrate` removed it, and its intact disk was then refused.

**Cause.** Since [an earlier fix](late-corruption-blocks-drain.md), a shard can count as rebuilt without some of its data. The drain trusted that state.

**Fix.** Unless the command has scrubbed while the disk served, it scrubs after the move. If a file of the server is damaged, it ends the move and waits a minute for the disk.

**Cost.** The drain of a dead server reads all data once, and is refused while any of its files is damaged.

**Test.** `DamageTest.ADrainKeepsADeadServerThatItsRebuildCouldNotReplace`
