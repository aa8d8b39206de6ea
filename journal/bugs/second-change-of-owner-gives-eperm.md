# A directory's new owner got `EPERM` after a second change

**Found by** a model-run test of ACLs.

**Symptom.** A `chmod` waited for [the earlier replies to expire](../extended-attributes.md#two-older-faults). Another host changed the group meanwhile, and the owner got `EPERM`.

**Cause.** The start of that wait counted as a reply. The repeated lookup therefore invalidated the inode against it, the kernel discarded the lookup's own attributes, and the inode kept the owner from before both changes.

**Fix.** Only replies count. If there was one during the wait, it had the first change already.

**Cost.** None. The wait of up to 1 s remains.

**Test.** `ExtendedAttributeTest.ANewOwnerCanChangeADirectoryWhoseGroupChangesDuringTheCall`.
