# A failover in 5 s with a lease of 10

## The problem

The loss of a host stopped a checkpoint for about 13 s. In the simulator, with the default durations, a host of two servers among ten is lost and a write starts at once.
Seconds from the loss, as minimum, median and maximum of 20 seeds. Killed processes and a power loss differ by at most 0.1 s.

| Step | Cause | Before | After |
|---|---|---|---|
| The leases have ended | 1.1 leases or failover timeouts from the last heartbeat, and two polls of 0.5 s | 10.3, 10.9, 11.5 | 2.7, 3.3, 3.9 |
| The acting owners have registered | Their next heartbeat | 10.9, 11.7, 12.2 | 3.2, 3.8, 4.6 |
| The write returns | 250 ms for old read leases, and the next views of the client and the peers | 11.9, 12.7, 13.2 | 4.2, 4.8, 5.6 |

The lease was 86% of the time. It has two jobs: it bounds how long a silent server may still answer (I12), and it lets open files outlast an outage of etcd (I25). The first needs a short lease, the second a long one.

## Options

| Option | Verdict |
|---|---|
| A lease of 3 s | Every etcd election or saturated metadata service comes close to it, and then stops all servers. |
| End the lease at a refused connection | It does nothing for a silent host. It also proves nothing: a firewall refuses connections to a server that still answers on its old ones. |
| Any peer extends a short lease, and all must revoke | No set to agree on, but 500 calls for each lost disk, and any slow server delays the failover. |
| Two of three named peers extend, and two revoke | It survives a lost guarantor, but during an outage of etcd, two lost peers stop a healthy server. |
| **One of three named peers extends, and all three revoke** | Chosen. Every doubt resolves towards the old behaviour, which is to wait for the lease. |

Guarantees are requested only after half of the failover timeout without a renewal, so a healthy cluster sends no message for them. Each start of a server, and each change of its
guarantors, costs one change in etcd and one more heartbeat.

A killed process takes the same path. Ending its lease sooner would fail over every server that its supervisor restarts, for which a clean stop gets 3 s too. The preparation that could
start early is the last two rows, 1.5 s, and most of that is waiting for views. Pushing the views was not built.

## What the model changed

`specs/short_lease.pml` has six weakened variants.

- A server whose lease has ended could name new guarantors, and answer with their guarantee. It therefore needs a guarantee from both sets until a renewal that follows the change.
- The first design also made the end of the lease conditional on the stored set. The variant without that condition did not fail, because the renewal above already changes the lease's revision. The condition was removed.

A revocation lasts for a time, and not until a later revision of the lease, so that it does not depend on the revisions of an etcd that has lost its last heartbeats.

## What it costs

A single server that freezes for more than about 3 s now fails over, which no detector can avoid if a silent host is to take 5 s. A pause of all servers moves no shard, since no guarantor answers.
The tests with real processes set `--failover-timeout 1h`, because a loaded machine can pause them for that long. The simulator uses the short lease in a quarter of its random runs.
