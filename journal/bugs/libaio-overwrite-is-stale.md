# A libaio overwrite got `ESTALE` after a preloaded `pwrite`

**Found by** a model-run test of the clients, under `run` and a file size limit.

**Cause.** The inode was not inflated, and the library's write raised its size without the inode's lock. Until the next barrier, a write at the old size may be an append that the kernel started earlier, and its range had data.

**Fix.** With async I/O, such a write runs the barrier before it returns.
The tester proposed to take each request whose thread does not wait for a positional one. But `fuse_direct_IO` reads the size a second time to decide whether the submission blocks. An append that overlaps a raise does not block, and would overwrite data.

**Cost, counted.** One barrier for each extending write of the library to an inode that is not inflated.

A later such test got the same error after `sendfile` had ended the inflation and another host had extended the file. The mount now runs the barrier before it answers that host's notice, which delays the extension by as much.

**What remains.** On a host that appends, beside another write in progress, or if the mount learns of the extension by a poll, the old size stays ambiguous until the periodic barrier.

**Test.** `Preloaded.Interfaces/AsyncIoTest.AWriterWithAFileSizeLimitOverwritesTheStartOfItsLastWrite` and `AWriteAfterSendfileOverwritesTheExtensionOfAnotherHost`.
