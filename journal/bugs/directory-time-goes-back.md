# A directory's modification time goes back

**Found by** a model-run test with two metadata services. **Open.**

**Cause.** Each change of an entry overwrites the directory's time key without a comparison, and two services can commit in another order than they read their clocks.

**Why it is not fixed.** Neither option was built. A comparison would make the creates of one directory conflict. A key for each service needs a new etcd format, and every lookup of a directory would read them all.
etcd could keep the larger value in a nested transaction, but a create would then leave the time unchanged, and the services' caches would not know the stored value. That was not built either.

**Test.** `tests/known_issues/directory_time_goes_back.py` expects the failure.
