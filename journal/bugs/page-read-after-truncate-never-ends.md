# A read of the last page after a truncate never ended

**Found by** random calls on two mounts, while testing [backing files](mmap-during-write-deadlocks.md): a `sendfile` hung in 3 of 9 runs.
The build from before backing files hangs too.

**Cause.** The reply to a truncate had ended the inflation, and a barrier had confirmed the size. The mount still counted the inode as
possibly inflated, so it refused the page. It then found nothing to lower, and read the page again.

**Fix.** A confirmed size that is not above the file's also clears that state.

**Test.** `MappedFileTest.SendfileReadsTheLastPageDirectlyAfterATruncate`.
