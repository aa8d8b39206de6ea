# A checkpoint right after `rm` got `ENOSPC`

**Found by** a benchmark of [overwrites](../whole-overwrites.md).

**Symptom.** On 8 equal servers, a checkpoint of 96% of the capacity failed within 9 rounds in 4 of 4 runs. Its file had
6 or 7 servers.

**Cause.** With 4% free, the ordinary spread of parity made some servers report a shortage. The next file was created
before they had seen the deletion, and left them out.

**Fix.** A shortage starts only while the mean free space is at least 10% of the server's capacity.

**Cost.** Servers that fill unevenly only in the last 10% get no relief.

**Second cause.** On unequal disks, or after servers were added, the shortage is real until the deletion, and is withdrawn only after a server has applied it. A file that was created before
then still left those servers out. Such a create now waits for up to 4 s (`ShortageWait`). Ignoring the shortage after any deletion was rejected: steady deletions would have disabled it.

**Its cost.** One more read from etcd for each create during a shortage. The wait is missed within 30 s of one that did not help, and if the short servers happen to be last in the deleted layout.

**Tests.** `GrowthTest.AFullServerGetsNewFilesIfItsPeersAreFullToo`; `UnequalDisksTest`; `ShortageTest`.
