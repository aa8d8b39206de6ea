# A Fortran checkpoint kept every server busy during its restart

**Found by** a run on 64 machines, whose servers used half a core each in the minute after a checkpoint while their disks wrote nothing.

**Symptom.** On one host with 64 servers and a light read load, 500 files with five records each cost 112 s of CPU time, in two bursts within a minute.

**Cause.** The program overwrites the 4-byte length in front of each record. Each home found that overlap, at the latest after 30 s, and asked for a pass.
A pass makes two calls or more to every server of the file. It then found nothing to free or trim, and only reported the narrow groups for a [later merge](../merging-narrow-groups.md).

**Fix.** The home decides that itself. If no fragment has more than 512 dead bytes, and they and their descriptors are under 1% of the examined fragments, it queues the merge directly.
A disk that is 3/4 full gets its pass as before. Repeated updates of one length add up, and so get a pass too.

**Cost.** Those bytes stay until the clients have been idle for a minute. The merge then runs also where the groups are wide already, and finds nothing to do.

**Test.** `GroupMergeTest.OverwrittenLengthsNeedNoPassBeforeTheMerge`; [measurements](../small-commits.md#the-minute-after-a-checkpoint)
