# Rebuilt servers that returned on corrupt disks destroyed the intact copies

**Found by** an independent model-run test of failover.

**Symptom.** Two servers with flipped bits were rebuilt in turn, and then started on their old disks. 14 to 18 of 120
stripe units were lost, with all servers `healthy`.

**Cause.** The returned disk was not scrubbed, and it released the copies because its index listed the data. Recovery
from a checksum error did not look for copies.

**Fix.** A stale disk that returns from a failover is scrubbed before its passes, and releases no copy until then.
Recovery, and a peer that needs a corrupt member, use the copies.

**Cost.** The return after a rebuild reads the whole disk once, and the copies take their space for that long.

**Test.** `RebuiltShardTest.CorruptDisksThatReturnAreRepairedFromTheRebuiltCopies`
