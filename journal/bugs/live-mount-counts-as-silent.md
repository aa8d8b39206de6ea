# After two restores, a running mount counted as silent

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** A mount had an unlinked file open while etcd was restored from a backup without its session, and
then from one with it. `reclaim --silent-mounts --delete` deleted the file.

**Cause:** The mount stopped renewing a session that etcd lacked, although a restore can bring it back.

**Fix:** It renews each session until it closes them all, which it does once it holds no lock and no unlinked
file.

**Cost:** One read of etcd in each half lease for each lost session of a mount that holds a lock or such a
file without pause.

**Test:** `SessionTest.ASessionThatASecondRestoreBringsBackIsRenewed`.
