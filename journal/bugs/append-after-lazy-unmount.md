# An append after `umount -l` never returned

**Found by** an independent model-run test of the clients, after another host had truncated the file.

**Cause.** The mount lowers the kernel's size through its mount point. That failed, but it restarted the call anyway, with the same offset.

**Fix.** It then stores the data at the end without a restart. The file offset is the kernel's, as for other calls that cannot be restarted.

**Test.** `AppendOffsetTest.AnAppendAfterALazyUnmountFollowsATruncate`.
