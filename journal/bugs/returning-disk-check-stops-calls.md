# The check of a returning disk stopped calls

**Found by** a model-run test of the storage servers.

**Symptom.** A rebuilt server started on its old disk, which had 40 read IOPS. Reads waited for 13 to 14 s, and the shard failed over again.

**Cause.** A stale disk has its whole log checked. The server did that after it had taken the shard from the acting owner, and before its first heartbeat.

**Fix.** The disk of a rebuilt shard always counts as stale, so the server checks it before it registers, while the acting owner serves.

**Cost.** None: the check still runs once.

**Limit.** A disk that was rolled back while its shard is not rebuilt is found stale only by the registration, so its check still follows that.

**Test.** `SlowReturnTest.RebuiltShardDoesNotFailOverAgainDuringTheCheckOfItsLog`.
