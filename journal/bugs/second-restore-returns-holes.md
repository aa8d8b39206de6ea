# A second restore returned zeros for files that had lost disks since the first

**Found by** the model that rewrote the restore, in a simulation. An older backup was restored, three disks were replaced in turn,
and a newer backup was restored. A file that only the newer one had read as zeros.

**Cause.** A repair needs the layout, so it neither protects nor marks the files that the backup lacks.

**Fix.** etcd lists the servers that have lost records since the restore. Once that exceeds parity, their watermarks pass the kept
files, which then give `ESTALE`. Still open: two failed domains, one
of which is rebuilt, or absent at the second
restore. Counting the repaired disks as lost again was rejected, because one real loss would then damage every file.

**Test.** `RestoreTest.AFileThatNoRepairHasCoveredGivesNoWrongBytes`.
