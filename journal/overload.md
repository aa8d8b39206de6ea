# Overloads, and the bounds of repeated work

## Question

Under ten times a service's capacity, does memory stay bounded, and does the healthy rate return within 10 s of the overload's end?

## Method

Four servers and one or two services ran as real processes, on a shared host with a load of 60 to 100. One client kept 64 truncates or 4 KiB writes in progress, and gave the rate.
A second process added a surge from 40 clients, and was killed at the overload's end. The CPU cases also held the processes to a tenth of the CPU time that they had just used. Recovery is the first second at 70% of the earlier rate.

| Overload | Largest service or server | Recovery | Longest call on an open file |
|---|--:|--:|--:|
| Services' CPU, 20,000 truncates, 40 s | 141 MiB*; 119 MiB | 2.0 s*; 1.2 s | 5.1 s*; 0.1 s |
| Servers' CPU, 4,000 writes, 40 s | 112 and 130 MiB*; 130 MiB | 12.1 and 1.2 s*; 10.6 s | 19 to 40 s |
| etcd's disks at 40 IOPS, 20,000 truncates, 40 s | 114 MiB | 1.0 s | 0.1 s |
| 100,000 truncates at once, 40 s | 303 MiB* | 6.2 s* | 0.3 s* |
| The same for 100 to 150 s | 325 to 341 MiB | **52 s*, 101 s*, over 60 s** | 0.3 s |

Each figure is one run. Those with * are from before the [extensions of leases](slow-etcd.md#extensions). No call of the first client or of the open file failed, and no server failed over. Memory stayed bounded.

After the overload of the servers, two runs stayed at 40 to 60% of the rate for about 10 s. I did not separate the cause from the host's noise.

## Not solved: a long burst leaves etcd slow

After about 480,000 truncates, the rate stayed at 15 to 40%, with etcd at 0.7 to 1 core. A read of `new_event` took 70 to 110 ms for about 100 live keys, against 30 to 50 ms for another small table, both with the start of `etcdctl`.
So the likely cause is that each load of the event log visits the deleted keys of all events since the last compaction. The stored outcomes, which stay for 3 to 4 minutes, enlarge the database and thereby postpone that compaction.

A compaction after every 32,768 events did not help (the last run above), and was removed. A compaction of that database is probably too slow to keep up. The next attempt should keep deleted keys out of the range that readers scan.

## Bounds

[Those of the metadata calls](slow-etcd.md#bounds-of-the-repeated-work) and [of size watches](bugs/late-mount-floods-itself-with-size-queries.md) are listed elsewhere. The others are from their code and constants:

| Work | Bound |
|---|---|
| A client's retries of a server request | One in progress, with a backoff from 10 to 640 ms. After `Busy`, at least the server's delay of 5 ms to 1 s |
| Size queries | One batch in progress for each server |
| Copies of a log position | One request for each peer; a further domain after 50 to 400 ms |
| Mirrors of an unconfirmed fragment | One request for each holder, 200 ms apart |
| Requests for guarantees | Only while a renewal is late: four a second for each guarantor, each for at most a failover timeout |
| Exchanges of etcd's progress | One for each server and service; 500 ms after a failure |
| Saves by witnesses | One round for each service, with one more witness every 50 ms |
| Passes over file events | One for each server, which serves all requests; 500 ms after a failure |
| Relays of deletions | One for each server, 250 ms apart; refused by a peer that is late too |
| Steps of repairs and rebuilds | A fixed concurrency, with a backoff from 20 ms to 1 s |
| A service's maintenance, and its polls of etcd's members | One of each in progress; the interval counts from its end |
| Comparisons of the services | One for each mount, at least 1 s apart |

For the other polls, such as the mount's, I only searched for functions that start tasks in a timed loop without waiting for them. Beside those above, that found the batches of `BatchingStore`, at most one in 100 ms, and `SecurePages`, which I did not review.
