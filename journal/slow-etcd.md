# Leases and events on a slow etcd

## Problem

With etcd's disks at 35 to 100 IOPS, a burst of creates or truncates stopped all I/O on open files for 30 to 130 s. The [bug's entry](bugs/slow-etcd-stops-open-files.md) has the three causes.
A lease lasts 10 s from the sending of a heartbeat, and a server has one in progress. So a heartbeat must take under 5 s, whatever the users do.

All figures are single runs on one busy host, with three members on loop devices, three services, and 20,000 concurrent truncates at 40 IOPS unless stated.

## When to send a copy

| Option | Outcome |
|---|---|
| A delay that follows the measured latency | Not built. It needs a cap for paused services and none for a slow etcd, and the first slow call still sends copies. |
| No copy while the service answers probes | A probe is a read of etcd, and is late too. |
| **A copy only if another service answers a later probe first** | Chosen. A slow etcd delays all services alike, so it needs no estimate. With a lead of only 500 ms, latencies of 1 to 2 s still gave 10,510 executions for 6,000 simulated calls, so the lead must also be twice the probe's latency. |

A service can answer probes and still be the only one that is late, as when it is cut off from the witnesses. One call of each client at a time therefore sends a copy after 5 s, and later calls follow the faster service.

## The load on etcd

With fewer round trips and no copies, heartbeats took 1.5 s at first, and then 8 to 26 s. The cause is etcd's compaction. It flushes the database after every 1,000 revisions, live ones included, and applies
transactions for only 10 ms in between (`scheduleCompaction` in `mvcc/kvstore_compaction.go`). Each flush took 0.6 s, so every large transaction in progress cost all others one flush.

| Option | Longest stall | Note |
|---|--:|---|
| 1,024 operations for each service, as before | over 127 s | 120 to 300 truncates a second |
| `--experimental-compaction-batch-limit=10000`, and the next row | 27 s | Flushes of 3 to 4 s delayed the log's, and caused elections |
| The same with `--backend-batch-interval=500ms` | 24 s | The same |
| Halve the operations above a latency of 1.25 s, and raise them below | 21 s | The limit is high when a compaction starts, and falls too late |
| A limit that falls with the square of the latency above 150 ms | 5.4 s | 60 truncates a second. With one service and replies that were only 0.7 s late, half of 4,000 creates timed out |

The chosen limit is the last one, raised up to 256 so that each waiting call starts within about a minute, unless the latency exceeds 1.5 s. Raising it up to 1,024 gave a stall of 61 s. The largest bursts can still stall open files during a compaction.

## Bounds of the repeated work

| Work | Bound |
|---|---|
| Copies of a call | One for each service that has been overtaken, and one further call of a client |
| Probes | One in progress for each client and service; a service merges any number of them into one read |
| Retries of a call | One round of the services in 320 ms, or in 2.6 s after `EBUSY` |
| Heartbeats, renewals of sessions, changes of guarantors | One in progress, for a whole lease. A service does not repeat a heartbeat after a conflict |
| [Extensions of a lease](#extensions) | One a second while heartbeats are late, with no retry or copy |
| Waiting calls of users | 65,536; dropped when their connection has closed, and mutations after 2 minutes |
| Loads of the event log's tail | One in progress for each service |
| Copies of a transaction | After three times the recent highest latency, up to 6 s |

A call whose caller has timed out on a connection that stays open still runs, since the protocol cannot cancel it.

## A late etcd with a fast disk

The limit above also throttled an etcd that was only distant or busy, where a compaction stalls nothing. Latency alone cannot tell these cases apart, so the service now reads the mean time of the leader's flushes from etcd's metrics,
twice a second while writes are slow. Up to 25 ms, the limit falls only above a latency of 1 s. An unknown time counts as slow. A disk that turns slow is noticed one or two samples later.

One run each, side by side on a busy host. "After" also has [the other changes](metadata-changes.md) of the same time, of which the rarer compactions matter here.

| Case | Before | After |
|---|--:|--:|
| Replies 0.7 s late: 4,000 creates; unlinks | 82 s; 106 s | 16 s; 12 s |
| 20,000 truncates at 100 IOPS: longest stall of an open file | 0.5 s | 0.3 s |
| The same at 40 IOPS, where neither build ends them in 150 s | 6.5 s | 1.3 s |
| 2,000 ranks create files at 35 IOPS: longest stall; creates | 2.6 s; 11,754 | 1.9 s; 10,709 |

## Extensions

With one heartbeat of two transactions in progress, a lease must outlast four transactions, and more with a new view or new events. So leases lapsed from about 1.5 s for each.

| Option | Outcome |
|---|---|
| A lease that grows with the latency | Not built. A restore, the guarantors and the bound on deleted files all rely on one known duration. |
| Let the guarantors extend the whole lease | Not built. A server could then never be replaced after the loss of a guarantor. |
| Overlapping heartbeats | Each compares the revision of the key that the one before rewrites. Without that comparison, a late one lowers the published position (`CACHED_VALUE` in `specs/lease_extension.pml`). |
| **Overlapping extensions that keep the key's value** | Chosen. |

Once its last successful renewal is 2 s old, a server also sends a heartbeat without progress each second, which is the healthy rate. The service turns it into one transaction, with etcd's `ignore_value`.
That compares the server's record with the cached view, and has the checks of the witness as comparisons. A heartbeat compares the key's value instead of its revision, so the two never conflict. No format changes.

The loads of the view and of the event log's tail also lost their barrier, since they already know a committed revision that the result must reach.

In the simulator, the leases then last at 3.5 to 7 s for each transaction, and an open file works beside truncates at 1.5 to 3 s. **Not solved:** at 3.5 to 7 s, each new event or barrier is applied later than a lease, and calls wait for it.
That needs the events in the reply of the renewal's own transaction, and so a range read in etcd's log. After an election, extensions also take two transactions until the service is confirmed.

On real processes, with 2,000 ranks creating files, one run each. At 9 IOPS, where a flush took about 1 s, whole heartbeats timed out while the extensions kept the leases. The earlier build's run there included an election.

| Longest stall of an open file | Before | After |
|---|--:|--:|
| 14 IOPS | 2.1 s | 0.1 s |
| 9 IOPS | 22.7 s | 1.0 s |
