# `fgetxattr` returned an outdated ACL

**Found by** a model-run test of extended attributes. **Open for directories.**

**Cause.** The kernel answers from its cache, which only a lookup, a `getattr` or an invalidation empties. A call on a descriptor has none of them.

**Fix.** `__get_acl` (`fs/posix_acl.c`) does not cache a reply if the inode was invalidated since the request. The mount does that for each ACL of an open file, and drops an earlier one at the first open.
It reads the record again unless the caller has just looked the file up.

**Cost, counted.** A metadata call for each such `fgetxattr`. The open of a file that the caller does not own costs a notification, and a read of `/proc` if it is open already.

**What remains.** The invalidation also expires a directory's attributes. It would thus add a metadata call to each path through a directory that the caller does not own, while any process of the host has it open.

**Test.** `ExtendedAttributeTest.ADescriptorShowsEachChangeOfTheAcl`. `tests/known_issues/open_directory_has_old_acl.py` expects the failure.
