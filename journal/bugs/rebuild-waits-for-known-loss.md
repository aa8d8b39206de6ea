# A rebuild waits for data that is already lost (open)

**Found by:** the simulator, in seed 2949.

**Symptom:** Beside a rebuilt shard, two disks were emptied, which damaged a file. A further server then died,
and its rebuild had not ended after 600 s: "the data may be on an absent disk: the parity group has lost a
second member".

**Cause:** Not confirmed. The rebuild seems to wait for the dead server's disk for a range that was reported
as lost before. It may come from the change that keeps a record of lost data in a rebuild.

**Fix:** None yet.

**Test:** `Simulation.RandomSeeds` expects that seed to fail. A seed does not survive a change of the code, so
the sequence still needs a directed test.
