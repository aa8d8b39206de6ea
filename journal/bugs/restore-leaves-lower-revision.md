# A restore can leave etcd's revision below its earlier value (open)

**Found by:** an independent model-run test of the publication of log positions, which caused it.

**Symptom:** In one run, 15 s of small writes took the revision from 37 to 5,623, and the restored cluster had
5,502. No effect on a user was shown.

**Cause:** Each commit now writes to etcd, about four revisions for each lone write. A restore adds 4,096 to
the revisions that the servers have witnessed, which assumed few changes. It also raises the revision by one
transaction at a time; that time was not measured for a busy cluster.

**Fix:** None yet.

**Test:** None yet.
