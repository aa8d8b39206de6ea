# The new owner gets `EPERM` on a descriptor that was open

**Found by** a model-run test of names and attributes. **Open.**

**Cause.** After another host's `chown`, `setattr_prepare` and `set_posix_acl` compare the caller with the owner in the kernel's inode, and send no request first.

**Why it is not fixed.** The `chown` would have to wait until every mount with the inode has refreshed it. Size watches could carry that for files that are open for reading, but no service knows who has a directory or a write-only descriptor open.
Without `default_permissions` the kernel would skip the check, but its ACLs need that option. Nothing was built.

**Test.** `tests/known_issues/new_owner_gets_eperm_on_descriptor.py` expects the failure.
