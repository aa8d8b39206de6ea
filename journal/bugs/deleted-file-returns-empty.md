# The restored name of a deleted file became an empty file

**Found by** reading the code; a directed simulation then showed it.

**Symptom.** A file was deleted after a backup, and its servers dropped their tombstones. The backup was restored, and the disks were replaced in
turn. Each new disk reported a size of 0 instead of `ESTALE`, so after the last one the file was empty and writable.

**Cause.** A new disk learns of such a deletion by comparing its index entries with the watermarks of its peers. It gave a listed file an entry only
below its own watermark, which a restore holds back. The file had no entry, so it was not compared.

**Fix.** A stale disk gives every listed file of its server an entry before it scans its peers.

**Cost.** After a restore, one record for each file that has none on the server, as on any other new disk.

**Test.** `RestoreTest.ADeletedFileStaysDeletedWhenAllItsDisksAreReplaced`.
