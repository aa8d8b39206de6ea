# Group quotas

Sites grant space to projects, whose members share a setgid directory. Limits for each user cannot express that.
The design of [user quotas](quotas.md) stays: counts on demand in the metadata service, and an estimate in each mount.

## One kind of owner

An owner is a kind and an id, and every table that had a uid as its key now has an owner. A file counts for two of them.
The key of a limit has the kind above the 32 bits of the id, so a user's key is that of 0.4.0, and nothing is migrated.

| Option | Result |
|---|---|
| Run the existing charge twice, once for each kind | Two requests for each refresh. The user's reservation is also held while the group waits up to 3 s for a count, which can fail that user's other writes. Not built. |
| **One charge and one request for both owners** | Chosen. A refusal by either changes neither estimate. |

A charge that exceeds a limit asks for a new count only of the owners that have limits. Otherwise a user at the limit would make
the service count, and cache, all files of a site-wide group such as `users`. For the same reason `quota show` counts only the caller's limited groups.

## The group of a new file

The metadata service chooses it, from the directory's setgid bit, but the mount must charge before it sends the create.

| Option | Result |
|---|---|
| Look the directory up | One more round trip in each create, under the kernel's directory lock. |
| Send the charged gid, and have the service refuse a wrong one | Exact, but a new failure and retry in the deferred create, for a race that misplaces one file in an estimate. |
| **The attributes that the mount has just given to the kernel** | Chosen. The kernel checks the directory's permissions before each create, and `DirectoryPermissions` keeps the replies for 1 s. The reply to `mkdir` had to be added to it. If the entry has expired, the mount looks the directory up. |

## chgrp

`chown` needs root, so user quotas never checked it. Any member can run `chgrp`, and could write a file elsewhere and then move it into a full group.
It now charges one file and its size to the new owners. It asks for the size only if one of them has limits, and root is exempt, as on ext4.

A mount charges the writes to an open file to the owners that it last saw. Before it refuses one, it now reads the record again, since moving a file out of a full
group is the natural remedy. The opposite case stays open: after a `chgrp` on another host, an open file is limited by its old group until this mount's next `stat` or `open` of it ([now bounded](bugs/quota-uses-outdated-size.md)).
It counts for the new group at once. Closing that gap would cost every writer a periodic lookup.

## Cost

Calls to the metadata service by one user in a setgid directory of another group, without limits. Two alternating runs, on a host too busy for timing:

| Work | Call | Before | After |
|---|---|---|---|
| 1,000 creates | `lookup` and `prepare_create` | 1,009; 1,007 | 1,007; 1,009 |
| | `get_quota` | 8 in 7 s; 5 in 5 s | 8 in 7 s; 12 in 12 s |
| 300 times `mkdir` and a create in it | `lookup` and `prepare_create` | 1,485; 1,299 | 1,346; 1,407 |
| `ls -l` of 1,300 names | `lookup` | 3,986; 3,965 | 3,939; 3,986 |

The first create of a user or group that the mount has not seen for 3 s waits for one request, as that of a user did before.

An independent test made 3,750 random calls of three users on two mounts, with killed services between its phases, and compared them with ext4 and a model.
It found no wrong `EDQUOT`, and exact counts, also after a restore of etcd and a drain. It confirmed that the gap after `chgrp` above has no bound in time.
