# One user could fill etcd for everyone

**Found by** reading the space limits, then reproduced in the simulator.

**Symptom.** After one user's symbolic links, locks, or repeated `utimensat`, another user's create gave `ENOSPC`.

**Cause.** The limits did not distinguish users.

**Fix.** The last tenth of the room for creates is a reserve. While it is in use, each service counts what each user but root adds in names,
locks and stored outcomes, and refuses a user at a sixteenth of the reserve. Deletions, unlocks and expiry give the room back.
A default quota was rejected: it counts neither links, outcomes nor locks, and would stop a site's one large user at a fraction of the capacity.

**Cost.** One user gets 45% of etcd's quota instead of 50%. Above 45%, etcd is compacted more often.

**Limits.** The counts are in each service's memory: a restart resets them, and a deletion counts only on the service that makes it.

**Tests.** `UserShareTest`.
