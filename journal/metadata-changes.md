# The cost of a create, a rename and an unlink

## Problem and roofline

On 107 machines, 4,000 ranks created and renamed 100,000 files in 88 s, and `stripeflow rm -r` removed them in 43 s. The targets are 15 and 10 s, so a file may take 150 and 100 µs of any serial resource.
35 of the 40 mounts called one service.

The figures below are from one host with 32 cores at a load average of 20 to 320, with 64 servers, 3 services and 3 etcd members in memory. Its times vary by a factor of two, so the counts and CPU times are the evidence.
`metadata_benchmark --checkpoint` makes a mount's calls for 4,000 ranks, without the lookups of the directories.

| For each file, 100,000 files, one run each | Create and rename, before | After | `rm -r`, before | After |
|---|--:|--:|--:|--:|
| Keys read or compared | 23 | 18.6 | 9.1 | 5.1 |
| Keys put; deleted | 8.3; 1.0 | 8.3; 1.0 | 3.5; 3.3 | 0.5; 2.3 |
| Revisions compacted meanwhile | 2.5 | 0 | 7.3 | 0 |
| KB sent to etcd; read from it | 3.4; 2.2 | 3.2; 1.1 | 1.6; 12.3 | 0.9; 1.7 |
| CPU µs: etcd's leader; a follower | 359; 188 | 349; 186 | 767; 270 | 182; 90 |
| CPU µs: all services; all servers | 316; 41 | 278; 39 | 307; 2,446 | 86; 1,528 |
| Seconds | 21.6 | 19.8 | 47.5 | 15.6 |

"After" has all changes of this entry but the moves from a slow service and the last compare of `rm -r`, and none of [those to the reads](metadata-reads.md). **They were not timed one by one**, except where stated.

Three alternating runs with 40,000 files in 4,000 directories, at a load average of 150 to 230. Here "after" includes the first changes to the reads, and other work of the same hour.

| | Before | After |
|---|---|---|
| Create and rename, s | 30.6; 30.2; 15.0 | 18.1; 23.1; 12.3 |
| The services' CPU µs for each file | 352; 395; 298 | 344; 314; 281 |
| `rm -r`, s | 37.0; 43.0; 27.7 | 25.4; 12.8; 9.1 |
| The leader's CPU µs for each removed file | 526; 438; 475 | 290; 173; 180 |

A profile of the leader gave 150 µs of its apply loop for each created and renamed file: 45 for reads, 43 for puts, 25 for the copy of the read buffer that each transaction makes, 22 for compares and 12 for decoding.
A create compares about five keys that it does not share with its batch, and a rename six. Each puts the record, the entry, the directory's times and its outcome.

## Changes

| Change | Its own effect |
|---|---|
| A mount returns to its own service after a failover | Hosts that lost a core to the hypervisor had driven their mounts away for good. The next run on machines had them spread. |
| A busy mount leaves a service that is twice as slow as another | With even spreading, the mounts of the slowest host were the tail on the machines. With one service stopped for 40 of every 50 ms, 100,000 files took 17.4 and 15.1 s instead of 50.5 and 52.7 (alternating, 16 servers). Not run on machines. |
| A service remembers 8 to 16 MiB of records, instead of forgetting all after 4,096. A call that has queued no longer reads its outcome first | The keys read in the table. A mutation after a lookup needs no read, also with thousands of ranks. |
| No compaction during a burst, up to 1/16 of the quota | The compacted revisions in the table. Each 1,000 keys cost a flush, which is free in memory. etcd's file can be 512 MiB larger. |
| The limit of operations [falls early only on a slow disk](slow-etcd.md#a-late-etcd-with-a-fast-disk) | 4,000 creates in 16 s instead of 82, with replies that are 0.7 s late. |
| One call unlinks up to 64 files, and eight deletions share an event | The puts and deletions in the table. It needs format version 9. `specs/batched_removal.pml` was written after the code, and then allowed dropping the compare of the entry. |
| A service sorts its own events from memory, at once in a burst | Each read of the log includes all unsorted events, and three services competed to sort them once a second. With the next row, it explains the bytes read in the table. |
| Servers collect tombstones after a burst of deletions, or once a minute | They had listed the remaining files 2,000 times, and given each an entry just before its deletion. Now no listing runs during `rm -r`. |

## Not built

| Option | Reason |
|---|---|
| One outcome key for a client's mutations in a batch | At most 25 of the 150 µs. Concurrent batches of one client would conflict on it. |
| No outcome for a create with a reserved id | A delayed copy would create the file again after its deletion. |
| A pause between reads of the event log | A truncate waits until its servers have the event. |
| One list of servers for all files of an event | It helps only while every file uses every server. |
| A service chosen by the host's name | Even for numbered hosts, but all on one service for equal names. The busiest of three random choices has about 41% of 40 mounts. |

**Wrong guess:** that fewer keys for each create were the main gain. The keys that are put did not change at all.

## What stands in the way

On the machines, before the moves from a slow service, the files took 57 and 71 s and their removal 21 s. **Both targets are missed.** No resource was saturated on average. A lookup took 110 to 180 ms in the service and a batch of unlinks 300 ms,
while one metadata host lost 1.3 to 1.8 of its 4 cores. So the calls wait in the queues to etcd. A service also runs at most 1,024 operations at once, which is fewer than its ranks; a higher limit was not tried.
With 9 mounts on the one host, the services' loops used 440 µs for each file in a flat profile, which is the whole budget of three even if the mounts are spread evenly.
