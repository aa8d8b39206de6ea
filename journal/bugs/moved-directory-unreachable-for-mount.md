# A moved working directory kept its old parent after `mount --move`

**Found by:** an independent model-run test of the fix of [old parents](moved-working-directory-has-old-parent.md).

**Symptom:** `..` and `getcwd` kept the old path after the mount had been moved. So they do on a mount of another user than root, below a directory that this user cannot search.

**Cause:** The mount moves the kernel's name by walking the new path, from its original mount point and with its own credentials.

**Fix:** If that mount point leads elsewhere, the walk starts at the one in `/proc/self/mountinfo`.

**A limit of Linux** remains without search permission, or without any mount point in the mount's namespace. The kernel resolves `..` from `d_parent` without a request (`follow_dotdot` in `fs/namei.c`).
No FUSE notification moves a name: `fuse_reverse_inval_entry` only unhashes or deletes it. A lookup does (`d_splice_alias`), but `may_lookup` first checks the walker against the parent's mode.
A wider mode in the reply to the mount's own thread would apply to every process, since they share the inode. `ESTALE` for such a directory would also fail the calls that do not use `..`.
NFS always has the old `..` and `getcwd` until a lookup of the new name, since it too moves a name only in `d_splice_alias` (`fs/nfs/dir.c`).

**Cost:** One read of the mount table for each move, on a mount that has been moved.

**Test:** `PathRaceTest.GetcwdFollowsAMove*`, and `tests/known_issues/moved_private_directory_has_old_parent.py` for the rest.
