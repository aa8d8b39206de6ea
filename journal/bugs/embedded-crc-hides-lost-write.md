# Pages that embed their CRC32C hid torn and lost writes

**Found by** an independent model-run test of the storage servers.

**Symptom.** After a power loss, an acknowledged page read as a page of another offset. After lost disk writes, pages
read as a deleted file's. `scrub` passed.

**Cause.** All pages that end with their own CRC32C have the same CRC32C, so the old contents of a reused segment
matched. A seed cannot help, because the CRC is linear, and a longer CRC has the same weakness.

**Fix.** Disk format 3 stores a keyed, nonlinear hash of each record and of each batch. Recovery and every read verify
it. Data from older formats gets a hash when the cleaner moves it; recovery compares their unflushed moves with the
source byte by byte.

**Limit.** Data that formats 1 and 2 wrote cannot be checked afterwards: a write is lost when it is made, and a hash that is computed now would describe whatever the disk
holds. It takes a disk that drops a flushed write. ext4, which has no checksums of file data, returns the old contents in that case too.

**Cost.** 4 bytes for each record in the log and the index. Medians of three runs of `store_benchmark DIRECTORY write
read --total-size 1GiB` on tmpfs and a busy machine: writes went from 1.11 to 1.23 CPU s/GB and from 898 to 808 MiB/s,
and reads from 0.82 to 0.89 CPU s/GB. The read rate varied more between runs than between builds.

**Test.** `EmbeddedCrcTest.RecoveryDiscardsATornBatch`, `EmbeddedCrcTest.AReadDetectsALostWriteAlsoAfterCleaning`
