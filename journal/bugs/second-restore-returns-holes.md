# A second restore returned zeros for files that had lost disks since the first

**Found by** the model that rewrote the restore, in a simulation, and by independent model-run tests of the runbook. An older backup
was restored, a disk was replaced, and a newer backup was restored while another disk was lost or absent. A file that only the newer
backup had read as zeros.

**Cause.** A repair needs the layout, so it neither protects nor marks the files that the backup lacks. It ended all the same, and
nothing recorded that these files still lacked a disk. The rebuild of a shard had the same fault.

**Fix.** The end of a repair or rebuild records the etcd revisions whose files it has skipped, and the servers' snapshots carry that
record. A later restore turns it into a loss of the files that were created at those revisions. The usual rules then repair them, wait,
or mark them as damaged. A descriptor of a skipped file gets `ESTALE` from a server whose loss parity may not cover.

| Rejected option | Reason |
|---|---|
| Count the repaired disks as lost again | One real loss would then damage every file. |
| Count the skipped files as deleted | It was tried, and [deleted intact data](second-restore-deletes-files.md). |
| Select the files by their ids | Ids are allocated in blocks, so the range includes files that were repaired. |

**Cost.** etcd format 5. A restore reads the record of every file once more.

**Test.** `SecondRestoreTest`.
