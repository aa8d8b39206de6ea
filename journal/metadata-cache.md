# A cache lease for lookups

## Problem

One `rm` of 2,000 files through a mount took 13.9 s, against a target of 5 s. The service's metrics for 500 files showed why:
`rm` makes a `stat` and an `unlink` for each, and the kernel may cache no name.

| For each file | Calls | etcd transactions in sequence |
|---|--:|--:|
| Lookups of the directory and the name, twice, and attributes of the root | 4.6 | 4.6 |
| The removal | 1 | 1 |
| The release of the orphan, in the background | 1 | 0 (2 beside them) |

A transaction takes about 1.3 ms even with etcd on tmpfs, and no timer is involved. So the target of 2.5 ms for a file
leaves room for the removal and nothing else.

## Options

| Option | Outcome |
|---|---|
| Let the kernel keep names for some milliseconds | Another host's rename would be missed after it has returned. |
| Plain reads in place of logged ones | They can be [stale](etcd-rollback.md#stale-reads), and cost 1 ms too. |
| A watch that keeps each service's cache current | A service cannot know that it has seen the latest change without asking. |
| A lease for each directory | Every transaction would compare several lease keys, and a rename two sets of them. |
| **One lease for the whole namespace** | Chosen. One key, one comparison. It helps while the changes come through one service, which is the case of a serial command. |

Only the holder can write while the key exists, so its cache is current however old it is. The term only bounds how
long it may answer after a revocation that it has not seen. Each of its transactions reads or compares the key, so a renewal
costs nothing, and the term can be as short as 20 ms. That is what another service's first change waits.

A write whose outcome is unknown or negative drops the lease. A copy of it may be applied at any later time, but only under the
old revision of the key.

Under changes from many hosts, each service takes the lease at most once in 10 s and loses it at once. Those calls
gain nothing, and one of them waits 25 ms.

## Sharing

With three services, two thirds of the mounts talked to one without the lease, so each of the four lookups of `ls -l` for a file went to etcd.
A service that has made 16 uncached reads now rewrites the key as *shared*, if `last_mutation` has not changed for 50 ms. Every service that reads such a key may cache, and none may write.
The change needs no wait, because it changes no name. The next writer revokes the key and waits 25 ms, and a service shares again after 1 s at the earliest.
`specs/cache_lease.pml` models both kinds. [Listings](listings.md) has the numbers. While any job changes names more than 20 times a second, only the exclusive holder caches.

## Results

With the lease, 1,000 files took 197 reads of etcd instead of 4.6 for each. Seconds for the `rm`, on an 8-core virtual machine with
4 servers in memory, in alternating runs. Other guests took a varying share of that machine, most in the last row.

| Run | Without the lease (3dca039) | With it |
|---|---|---|
| Orphans released in batches | 12.6; 12.9; 13.8 | 6.5; 7.6; 6.6 |
| The same, with 3 members and 3 services | 27.0 | 14.7 |
| As released | 20.8; 25.0; 22.3 | 5.8; 14.4; 8.8 |

In three further pairs, at a slow time, the batches gained 12 to 21%: 17.6, 19.4 and 13.2 s against 20.1, 22.3 and 16.7 s.

The target is missed. What remains is the removal's transaction, and five calls to the service and a size query, each with four wake-ups.

## What failed

- **Releasing orphans in batches**, every 25 ms, saved three quarters of the background transactions. But an unlinked file then
  still counted for its owner's quota, and a write just after `rm` got `EDQUOT`. Removed.
- A mount's event loops each pick a service at random, so the release of an orphan would have revoked the lease of the
  service that made the removal. It now goes through the loop that removed the name.
