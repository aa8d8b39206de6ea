# A replacement whose disk fails during a restore exits as replaced (open)

**Found by:** the simulator, in seed 3772.

**Symptom:** A server on a new disk registered 0.7 s before a restore of etcd, and a flush then failed. It
exited with "server=0 was replaced by the process at" its own address.

**Cause:** Not confirmed. Its disk's id differed from the one in the restored record.

**Fix:** None yet.

**Test:** `Simulation.RandomSeeds` expects that seed to fail. The sequence still needs a directed test.
