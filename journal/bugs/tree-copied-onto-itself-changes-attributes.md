# A copy of a tree onto itself undid a `chmod`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `cp -rp sf:/run sf:/` reverted a concurrent `chmod 700` of a subdirectory, and gave a user's symbolic link to root.

**Cause.** Only regular files were recognized as their own targets. Directories got the attributes from the listing, and links were created again.

**Fix.** Such links and the modes of such directories are left as they are. The first version also skipped the directories' times, which the temporary
copies change; an independent model-run test found that.

**Cost.** None.

**Test.** `SelfCopyTest.ATreeKeepsItsDirectoriesAndSymlinksUnchanged`.
