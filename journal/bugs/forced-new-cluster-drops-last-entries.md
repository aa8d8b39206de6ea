# The services can refuse a member after `--force-new-cluster` (open)

**Found by** `EtcdMemberTest.TheCurrentMemberIsKeptBesideARestartedOldOne`, which failed once in a full run, and in 2 of 40 runs under load. With 20 copies at once, 851343e0 failed at least 10 of 100.

**Symptom.** After the forced start of the one current member, etcd lacked a revision that a server had seen, so the services refused all calls as after a rollback.

**The cause is not found.**

| Guess | Outcome |
|---|---|
| A member logs that an entry is committed only with the next one, and a forced start discards the entries past the logged commit. A heartbeat could follow the test's extra entry. | With the services paused around two such entries and the kill, 4 of 100 runs still failed in that way. In a fifth, the current member started although it had to wait. The test was left as it is. |
| The revision is from the two rolled-back members, which serve for a moment, so a server saves progress of the wrong history. | Not tested. |
