# A user's write undid another host's `chmod`

**Found by:** an independent model-run test of the clients.

**Symptom:** A user wrote to a file with mode 02777 while another mount set 0600. The mode ended as 0777 in 40 of 200 races. `ftruncate`, `fallocate` and `chown` did the same.

**Cause:** The set-group-ID bit was cleared by setting a whole mode, which was repeated unchanged after a conflict. Except for a write, the kernel computed that mode (`fuse_setattr`), and its request looked like a `chmod`.

**Fix:** The mount requests `FUSE_HANDLE_KILLPRIV` and always clears the bits itself. After a conflict it computes the mode again.

**Cost:** One more lookup for each `chown`. Not measured.

**Test:** `PermissionTest.ClearingThePrivilegeBitsKeepsAConcurrentChmod`. `ChownAndAUsersTruncateByPathClearThePrivilegeBits` covers what the kernel did before.
