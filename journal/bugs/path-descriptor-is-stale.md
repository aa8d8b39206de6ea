# An `O_PATH` descriptor gives `ESTALE` after its mount unlinks the file

**Found by** a model-run comparison with ext4. **Open.**

**Cause.** The kernel sends no request for such an `open`, so the mount deletes the file at once.

**Why it is not fixed.** The only sign of the last reference is `FUSE_FORGET`, and unused dentries delay that too. A trace of the mount's requests for 3 s after the unlink of a closed file showed:

| File | `FUSE_FORGET` |
|---|---|
| Only written | Yes |
| Also used with `SEEK_END`, which gives it a dentry in the hidden directory | No |
| Renamed by another host before the unlink | No |

Waiting for it would keep old checkpoints until the kernel is short of memory, and new ones would get `ENOSPC`. The mount could drop its own dentry, but it does not record a file's old names.

**Test.** `tests/known_issues/path_descriptor_of_unlinked_file_is_stale.py` expects the failure.
