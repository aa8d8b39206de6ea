# `sendfile` of a mapped file failed once the mount point had another path

**Found by:** an independent model-run test of the fixes of write-behind and mappings, which caused it.

**Symptom:** After its parent directory was renamed, `sendfile` of the file's last page gave `EIO`.

**Cause:** The mount could not lower the kernel's size without that path, and then failed the read instead of
risking padding.

**Fix:** It then reaches the inode through the reader's descriptor in `/proc`. A descriptor of its own would make every `umount` fail with `EBUSY`.
Without ptrace access the read still fails.

**Cost:** None while the mount point works.

**Test:** `MappedFileTest.SendfileReadsTheLastPageWithoutTheMountPoint`.
