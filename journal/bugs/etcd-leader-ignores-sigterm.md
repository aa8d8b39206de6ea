# An etcd leader does not exit beside a peer that does not answer (open)

**Found by** a model-run test, after a metadata host was replaced under a new name.

**Symptom.** A member did not exit after SIGTERM, so its restart waited for systemd to kill it, by default after 90 s. With the replaced member paused, that showed in 2 of 6 runs, and with it killed in 0 of 3.

**Cause.** A dump of the goroutines showed it. The leader of etcd 3.4.23 asks each peer for its version every 4 s, without a timeout (`getVersion`), and its stop waits for that request. The new name is not needed, only a peer that keeps its connection and does not answer.

**Change.** The unit kills the member after 15 s, which is safe. The wait itself is etcd's, and remains.

**Test.** `EtcdMemberTest.ALeaderExitsBesideAPeerThatDoesNotAnswer` expects the failure.
