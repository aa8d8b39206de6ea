# Quotas, hard links and load by job

## Quotas

One `dd` could fill the cluster and fail the model's checkpoint. Sizes live only on the storage servers,
which know no owners, and writes never call the metadata service.

| Option | Result |
|---|---|
| A counter for each user in etcd | etcd has no increment, so the 4,000 creates of one job would conflict on one key. Files of 0.2.0 would need a scan anyway. |
| Servers sum their bytes by owner | Each needs the owner of every file, and a way to learn of `chown`. |
| Mounts store each size in the file's record | Misses library writers, and a mount that dies. |
| **A scan on demand, and an estimate in each mount** | Chosen. No stored counter can drift, and without a quota nothing is counted. |

The estimate errs only upwards, and exceeding it only triggers a count that begins after the call. So
`rm old; write new` at the limit works at once, which a periodic count alone would refuse.

The charge is the size, not the stored bytes. The mount knows it before the write, so it can refuse the
exact call, and an overwrite in place can never fail. With stored bytes, filling a hole would need a
question to the server. Sparse files pay for their holes.

Counts take at most a fifth of the time. Sizes are cached. Writes change no record, so
for each page of files every server is asked once when it last changed them.

The first scan read open-ended pages of 256 records. etcd visits every key of a range to count it, whatever
the limit, which makes that quadratic. Pages now have 2,048 records and end where the previous scan's did.
`quota list` on 50,000 files, three servers, in one run each on a busy 32-core machine:

| Pages | Load average | First count | Later counts |
|---|---|---|---|
| 256, open-ended | about 200 | 6.3 s | about 2.5 s, inferred from the pause between counts |
| 2,048, bounded | about 100 | 2.55 s | 0.50 s and 0.46 s |

The loads differ, so this does not show how much the change gains.

Each count still read every file record. Now each transaction that changes one also rewrites a key for its range of 4,096 ids, once for a whole batch.
A service reads all records at its first count, keeps those of the users whom it has been asked about, and then reads only the ranges whose key has changed.
In `UsageCounterTest`, a count of 3,000 unchanged files reads no record. It was not timed. The keys are never deleted: about 60 bytes for each 4,096 ids ever used.
An index by owner was rejected, because it adds an operation to every create and unlink, and needs a migration. etcd's filter by revision still loads every value.

## Hard links

A file's record held its one name, which `damaged` and the drain use to print paths. A list of all names in
the record would travel with every lookup and cap the count near a thousand. So the record keeps one name
and a count, and the other names have keys of their own; removing the recorded name promotes one. Records of
format 1 simply end before the count, so nothing is rewritten at the upgrade.

## Load

Only a mount knows the caller of a request. Labels in the data messages would make every server keep a
table of all jobs. A mount instead counts by thread, names the job once a second off the event loops, and
sends one small report. Reading the name only then would miss short processes such as those of `find -exec`, so
a thread's first lookup reads it too.
