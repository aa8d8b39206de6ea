# A removed working directory gave `ESTALE`

**Found by:** an independent model-run test of the mount.

**Symptom:** After `rmdir` of its own working directory, a process could neither `stat(".")` nor
`chdir("..")`.

**Cause:** The kernel asks for the directory's attributes for each permission check, and its record was
deleted.

**Fix:** The mount keeps the attributes of a directory that it has removed until the kernel
forgets the inode. One that another mount has removed gives `ESTALE`, as on NFS.

**Test:** `NamespaceTest.ARemovedWorkingDirectoryHasAttributesAndAParent`.
