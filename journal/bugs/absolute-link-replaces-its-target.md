# `mv` and `cp -r` replaced a file with an absolute link to it

**Found by:** an independent model-run attempt to break the fixes of the file commands.

**Symptom:** A link to the file's path on a mount replaced that file, with exit status 0.

**Cause:** [The check](link-replaces-its-target.md) resolved an absolute target from the cluster's root, and
compared change times, which differ between a lookup and a mount.

**Fix:** It also resolves the target on the host, and compares the id, mode and owner. On a host without that
mount the link is dangling, and is treated like any other.

**Test:** `MountFixture.TheFileCommandsNeverReplaceAFileWithALinkToItsPathOnTheMount`.
