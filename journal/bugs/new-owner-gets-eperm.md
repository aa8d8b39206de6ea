# The new owner gets `EPERM` on a descriptor that was open

**Found by** a model-run test of names and attributes. **Partly fixed.**

**Cause.** After another host's `chown`, `setattr_prepare` and `set_posix_acl` compare the caller with the owner in the kernel's inode, and send no request first.

**Fix.** A `chown` that changes a file's owner tells its size watchers, with the same announcement as [a set time](write-back-replaces-later-time.md). Each looks the file up and refreshes its inode before the `chown` returns.
A first attempt left out that lookup and changed nothing, because the refresh answers from the mount's last attributes.

| `fchmod` by the new owner | Just after the `open` | 3 s later |
|---|---|---|
| `O_RDONLY`, `O_RDWR`, `O_APPEND`, or mapped | Succeeds | Succeeds |
| `O_WRONLY` | Succeeds, unless that `open` has created the file | `EPERM` |
| `O_RDONLY`, and another host has extended the file | `EPERM` | Succeeds |
| A directory | `EPERM` | `EPERM` |

**Cost.** One more round trip for such a `chown`, and a lookup for each mount that has the file open and watches it. It waits 1 s for a paused watcher, and 2 s if all the servers that it asks are silent.

**What remains.** The failures in the table have no watch. Watches for writers would add polls for each open file of a checkpoint, and no service knows who has a directory open.
Without `default_permissions` the kernel would skip the check, but its ACLs need that option. None of these was built.

**Test.** `PermissionTest.AnOwnerThatAnotherHostHasSetCanChangeAnOpenFile`. `tests/known_issues/new_owner_gets_eperm_on_descriptor.py` expects the remaining failure.
