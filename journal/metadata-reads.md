# What a lookup waits for

## Problem

On 107 machines, 4,000 ranks needed 88 s for 100,000 files. Inside the metadata service a lookup took 100 ms, and 26 to 32 ms with only two mounts, where a round trip to etcd takes 8 to 10 ms.
Each lookup waited for its transaction, then for the status of a member, and then for the witnesses to flush the latest change of any name.

All other figures are from one shared host with 32 cores at a load of 25 to 350, with three members and three services on tmpfs. Counts and CPU times repeat within about 10%; rates varied by 20% for one build.

## What a call costs

Nine mounts with 32 threads each, 64 servers, before these changes and before mounts looked up whole paths. Each row has all calls of one system call. One run.

| For each | etcd requests: reads, writes, status | Keys read | Compared | Put | Deleted | CPU µs: leader, each follower, all services' loops |
|---|---|--:|--:|--:|--:|---|
| `access` | 0.17, 0.01, 0 | 6.9 | 0.4 | 0 | 0 | 250, 89, 133 |
| `mkdir` | 0.28, 0.16, 0.17 | 7.2 | 5.3 | 5.6 | 0 | 792, 340, 312 |
| create | 0.25, 0.15, 0.16 | 6.0 | 5.2 | 4.6 | 0 | 559, 224, 282 |
| `rename` | 0.50, 0.29, 0.28 | 15.4 | 8.6 | 5.4 | 1.1 | 990, 445, 549 |
| `unlink` | 0.57, 0.23, 0.23 | 10.8, and 41 in ranges | 10.2 | 6.8 | 3.9 | 1,142, 464, 576 |
| A file of `many_files`, 1,800 ranks | 0.54, 0.39, 0.35 | 20.2 | 13.5 | 10.1 | 1.0 | 1,247, 530, 769 |

A request costs the leader about 1.2 ms whatever its size, mostly in wake-ups and system calls: with TLS, etcd 3.4.23 serves gRPC through Go's HTTP/2 handler. That cost shrinks by itself as batches grow.
The serial resource is the loop that applies the log. By etcd's profiles it takes about 6 µs for a put, 3.4 for a comparison and 4 for a logged read. 6,700 files a second leave 150 µs for each.
The comparisons and writes of a create and a rename take 105 to 110 µs of that on this host.

## Changes

| Change | Reason |
|---|---|
| A lookup waits only for the changes that it shows (`specs/lookup_revision.pml`) | A rank mostly reads keys whose last change is its own, and was acknowledged. A missing name costs the read of its directory's times. |
| The wait for a member's status follows the batching | It held one of two workers for a quarter to a third of each batch's time. |
| A server that has the last reply waits for the next one | Under load the progress had always advanced during its round trip, so it got the next reply at once. In the simulator, 64 servers made 8,078 such calls in 2 s, and now at most 592. |
| More than 256 keys are read outside the log, after a barrier | See above. It costs such a batch a second request. |
| No service takes the cache lease while it sees others' changes | In a trace of 17 s, all 19 failed batches followed an acquisition, and the services tried to share the lease five times a second. |

## Results

Each row removes one change from a build with all of them, and with the first two [rejected](#rejected) ones. Three alternating runs, with `GOMAXPROCS=4`. Timers added 2 ms to each round trip to etcd or a witness, and 3 ms to a witness's flush.
The first two changes ran `many_files` with 12 mounts of 40 ranks and empty files. The others ran `metadata_benchmark --checkpoint` with 3,456 ranks.

| Change | Figure | With | Without |
|---|---|---|---|
| Waiting only for what is shown | Files a second | 1,623; 1,823; 1,705 | 1,702; 1,529; 1,646 |
| | One mount's median rename, ms | 111; 123; 106 | 136; 143; 136 |
| | The leader's CPU µs for each file | 1,004; 949; 987 | 1,164; 1,115; 1,164 |
| Servers wait | Files a second | the same | 1,651; 1,652; 1,652 |
| | Their calls without a save, for each file | 0.11; 0.09; 0.10 | 0.55; 0.51; 0.57 |
| Reads outside the log | Files a second | 7,646; 6,547; 6,842 | 7,303; 6,042; 7,508 |
| | The leader's apply loop, µs for each file | 109; 113; 108 | 133; 139; 124 |
| No lease under load | Files a second | the same | 7,220; 7,094; 7,086 |
| | Failed transactions | 1; 1; 1 | 39; 38; 295 |

So the counts and the latency improve, but no single change raises the rate beyond this host's noise. The first four together, with one batch at a time, gave 1,302, 1,565 and 1,540 files a second against 1,461, 1,540 and 1,383.
The mounts were then not spread evenly over the services. The move of the wait for the status was not measured by itself.

## Rejected

**Wrong guess: the leader's processor is the limit on machines.** The first two options below follow from it, and were part of the second run on 107 machines. That run took 57 and 71 s with many other changes, and its lookups took 110 to 180 ms, more than a create.
The leader used only 1.0 to 1.7 of 4 cores, for about 230 proposals a second; the idle cluster makes about 125. Both options were removed; the result has not run on machines.

| Option | Outcome |
|---|---|
| One batch at a time under load | 20% fewer read requests and 5% less CPU time on the leader, but 1,623, 1,823 and 1,705 files a second against 2,150, 1,744 and 1,842. Nothing overlaps the steps of a batch. |
| Large batches on the followers (`experiments/metadata/follower_reads.patch`) | The leader's CPU time for each file fell from 317, 344 and 345 µs to 249, 254 and 273, at the same rate. But on machines one follower was 20 to 1,085 entries behind, and a read waits until its member has applied them. |
| Up to six batches, of at least 32 transactions (`experiments/metadata/overlapping_batches.patch`) | With 1,152 ranks: 5,111, 5,328 and 5,564 files a second, against 5,451, 5,651 and 5,267 with two batches, and 5,286, 5,208 and 4,997 with the first two options. The further batches only wait for the apply loop. It may gain with slower links. |
| A cache in each service that a watch keeps current | Not built. Each service would receive about as many events as it now reads keys, and each batch still needs a logged entry. |
| The cache lease for all mounts, at one service | Not built. The three services' loops take 215 µs for each file together. |
| Serializable reads | Not built. A member of a discarded history could answer them with a high enough revision. |
| Nested transactions, so that a batch does not fail as a whole | Not built. etcd refuses a key that two of them put, as all do with `last_mutation`. Without the cache lease, a checkpoint has no failed batches. |
| `GOGC=400` | 13% and 3% less CPU time on the leader in two pairs of runs. The index of millions of files would take 2.5 times the memory. |

## The idle cluster

With 64 servers and 40 mounts, the leader uses 0.22 cores here and 0.32 on machines, for 174 requests a second: 76 for heartbeats, 34 for polls of ranges, 30 for statuses, 12 for the rollback guard, 10 for the mounts' claims, and 12 others.
No single request is expensive. Rounds of heartbeats every 250 ms instead of 64 took it from 0.22, 0.19 and 0.23 cores to 0.18, 0.14 and 0.17. They would delay each renewal and each requested view by up to 190 ms more, so nothing was changed.

## One commit

A serial `rm -r` made 218 unlinks a second before, and 232 and 210 after; the target is 500. In a trace, the transaction takes 1.2 to 1.8 ms, the status 0.6 to 0.9 ms, and the witnesses and the mount the rest of 4.3 ms.
The first two alone use up the target's 2 ms. The reply to a transaction has no log index, and the witnesses must save one that includes the change, or [two old members could vote](etcd-rollback.md#the-position-lagged-the-acknowledgement).
The status could only go if a starting member searched its log for the change itself.

## What stands in the way

At 7,000 files a second, the apply loop is 75% busy on this host with comparisons and writes alone. On machines, a member that had lost part of its cores to other guests applied at most 26,000 puts a second while it was behind, which is 2,800 files.
Commits of the database blocked the members' loops for 3 to 27% of the time, and compactions for 7 to 65% while they ran. Only fewer keys for each file lift that limit.
