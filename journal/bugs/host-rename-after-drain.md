# Renaming a single host after a drain stopped all writes

**Found by** an independent model-run test of failover.

**Symptom.** All servers were `healthy`, and writes and creates timed out.

**Cause.** The retired server kept the old name, which counted as a second failure domain without a disk.

**Fix.** Retired servers count neither for a change of domains nor for the number of domains of the cluster or of a
file.

**Cost.** None.

**Test.** `RebuiltShardTest.HostOfARemovedServerCanBeRenamed`
