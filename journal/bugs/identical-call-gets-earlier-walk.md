# An identical call got the lookups of an earlier one

**Found by** the author of the [walks](../path-walks.md), as an assumption of their proofs. A test then showed it in its first run.

**Symptom.** A thread repeated a call with the same registers after a symbolic link outside the mount had changed. It got `ENOENT` for a file that another host had created between the calls.

**Cause.** The first call ended inside its walk. The second one entered the mount at that directory, so it lacked the lookup that replaces the walk.

**Fix.** Before each answer from a walk, the mount finds the current call's first lookup. It follows the path from the thread's root, working directory or descriptor with `RESOLVE_CACHED`, which stops where the kernel would send a request.
A walk answers neither that lookup nor the `getattr` request of its directory. Any later request follows a lookup of its own call, which has replaced an earlier call's walk.

Allowing walks only for paths that begin with the mount point would not have done, since a mount can cover it. It would also have excluded a `/scratch` that is a symbolic link.

**Cost, counted.** For each answer, one `open` in `/proc`, one `statx`, and one `openat2` for each name inside the mount and one more. They run on the thread that reads the call anyway, and repeat for each symbolic link outside. Not timed.
A path gets one metadata call for each name, as in 0.5.0, before Linux 5.12, with `openat2`, or if its way into the mount has `..`, a link in `/proc` or a name that the kernel must revalidate.

**What remains.** Like the path's text, that way is read during the call, just after the kernel has used it. The old result needs a change of the way before the second call, and its reversal within that call's first request.

Two further safeguards were considered and not built. Reading the way twice does not see a change that was reversed, and the path's text can be reversed in the same way.
Ending a walk wherever the kernel might refuse a directory would cost the walks of all users of a group's directories, and still miss a covering mount.

**Test.** `PathWalkTest.AnIdenticalCallThatEntersAtALaterDirectorySeesAChange`, and `ANSWER_FIRST_LOOKUP` in `specs/path_walk.pml`.
