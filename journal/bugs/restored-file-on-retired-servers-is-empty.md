# A restored file on drained servers was empty, and stalled a rebuild

**Found by** an independent model-run test of restores and drains.

**Symptom.** A file was deleted after a backup, and all its servers were drained. After the restore it read as an empty file instead of `ESTALE`.
If one server remained and lost its disk with etcd, the file was empty too, and that server stayed `rebuilding`.

**Cause.** Only the servers of a file log its deletion, and a drain moves no tombstones. The acting owners of the retired shards thus answered as for
a file that was never written. The rebuild waited for a second domain with a disk.

**Fix.** A drain copies a file that would keep fewer than two servers, and a retired server never returns. After a restore, a layout with fewer
than two servers that are not retired therefore belongs to a deleted file. Acting owners answer `ESTALE` for it, and repairs skip it. The size query of a
client checks the layout too, because it may leave retired shards out. No disk logs a deletion for that reason.

**Cost.** After a restore, each size query looks up two or more servers in the cached view.

**Test.** `RestoreTest.ADeletedFileStaysDeletedWhenItsServersAreRetired`.
