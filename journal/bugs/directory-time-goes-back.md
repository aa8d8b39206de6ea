# A directory's modification time goes back

**Found by** a model-run test with two metadata services. **Open.**

**Cause.** Each change of an entry overwrites the directory's time key without a comparison, and two services can commit in another order than they read their clocks.

**What was tried.** Each create compared the time key (`experiments/mount_answers/compare_directory_time.patch`), and read its clock after that key. The time then went back in none of 5 runs of the test, against 1 of 5.
But the creates of one directory conflict, so one commits for each round trip to etcd, and some starve. With 32 threads on 8 mounts and two services, in two alternating runs at a load of over 100:

| | Creates per second | Slowest create |
|---|---|---|
| Without the comparison | 1,021 and 1,123 | 0.07 s |
| With it | 186 and 187 | 2.1 and 2.0 s |

At that rate, 20,000 ranks with a file each would need 108 s, which is more than the whole checkpoint may take. So it was rejected.

**Not built.** The creates of one batch could share the comparison, so that only batches conflict. A key for each service needs a new etcd format, and every lookup of a directory would read them all.
etcd could keep the larger value in a nested transaction, but a create would then leave the time unchanged, and the services' caches would not know the stored value.

**Test.** `NamespaceTest.ConcurrentCreatesThroughTwoServicesLeaveTheLatestDirectoryTime` expects the failure in the simulator. It replaced a script that showed it in 1 of 5 runs.
