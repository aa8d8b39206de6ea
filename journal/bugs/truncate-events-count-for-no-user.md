# Truncates for an absent server counted for no user

**Found by** reading the fix of [one user's truncates](truncates-of-one-user-fill-etcd.md).

**Symptom.** While a server was absent, one user's growing truncates filled etcd, and another user's `create` got `ENOSPC`.

**Cause.** The user's share counted the stored outcome of a truncate, which expires, but not its event, which stays until every server has applied it.

**Fix.** The event counts for its user until then.

**Cost.** In etcd's reserve, an event that a later truncate has replaced counts for just as long.

**Test.** `UserShareTest.TheTruncatesThatAServerHasNotAppliedCountForTheirUser`
