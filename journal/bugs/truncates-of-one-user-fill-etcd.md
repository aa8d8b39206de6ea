# One user's truncates filled etcd

**Found by** an independent model-run test.

**Symptom.** With a quota of 32 MiB, a loop of truncates made another user's `mkdir` fail with `ENOSPC`.

**Cause.** A truncate named no user, so its stored outcome counted for no share.

**Fix.** The mount passes the caller's uid with the request.

**Cost.** A user who has used up the share gets `ENOSPC` for truncates too.

**Test.** `UserShareTest.TheTruncatesOfOneUserDoNotStopAnother`
