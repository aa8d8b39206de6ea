# A damaged file reported too small a size

**Found by** a model's reading of the code. A script showed it on real processes.

**Symptom.** Both disks with a file's size mark were lost. Later one of the two shards was rebuilt and the other server paused, and `stat` returned a smaller size without an error.

**Cause.** Each server reported only its own damage mark, and a size query may leave out the rebuilt shards and one more server.

**Fix.** A server reports every damage mark that no truncate has replaced. Damage marks are copied like size marks, and a rebuild sends them to all servers of the file, so
every query that is certain to see an acknowledged size mark also sees them.

**Cost.** None.

**Test.** `DamageMarkTest.SizeStaysAnErrorWithoutAReplyFromADamagedServer`
