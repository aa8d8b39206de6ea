# A checkpoint right after `rm` got `ENOSPC`

**Found by** a benchmark of [overwrites](../whole-overwrites.md).

**Symptom.** On 8 equal servers, a checkpoint of 96% of the capacity failed within 9 rounds in 4 of 4 runs. Its file had
6 or 7 servers.

**Cause.** With 4% free, the ordinary spread of parity made some servers report a shortage. The next file was created
before they had seen the deletion, and left them out.

**Fix.** A shortage starts only while the mean free space is at least 10% of the server's capacity.

**Cost.** Servers that fill unevenly only in the last 10% get no relief.

**Open.** On unequal disks the shortage is real until the deletion, and is withdrawn only after a server has applied it. A file that is created before
then still leaves the small servers out.

**Tests.** `GrowthTest.AFullServerGetsNewFilesIfItsPeersAreFullToo`; `UnequalDisksTest`, with an expected failure.
