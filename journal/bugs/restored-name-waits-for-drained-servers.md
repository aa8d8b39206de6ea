# The restored name of a deleted file waited for drained servers

**Found by** an independent model-run test of the runbooks. A truncate waited for a removed server, and a repair never ended for a
file with one disk left.

**Cause.** Both took a file that etcd lists for one that exists.

**Fix.** After a restore, a client returns `ESTALE` for a file with a server that the current view lacks. A failed pass is not
repeated for a file that the server has deleted.

**Test.** `RestoreTest.ACallOnADeletedFileDoesNotWaitForARemovedServer` and `ADeletedFileWithOneDiskLeftBlocksNoRepair`.
