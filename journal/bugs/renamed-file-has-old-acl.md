# `getxattr` returned an old ACL under a new name

**Found by** a model-run test of names and attributes.

**Cause.** The kernel keeps an inode's ACL across the lookup of a new name. Only the file's node recorded that the kernel had one, and some thousand other lookups evicted it.

**Fix.** An eviction first invalidates the ACL of such a node. That also discards a lookup reply in progress, so the node stays for one more round, and its next lookup refreshes the inode if the permissions have changed.
A reply with an ACL now always has a node. Refreshing each new node that has ever had a `chmod` was not built: it would slow `stat` for every tree that `tar` or `rsync` has made.

**Cost, counted.** One notification for each evicted node whose ACL the kernel has asked for, and up to twice as many cached nodes.

**Test.** `ExtendedAttributeTest.AChangeOfAnAclAppliesUnderANewNameAfterManyOtherLookups`.
