# Delegates filled up after a power loss, and a checkpoint that fitted got ENOSPC

**Found by** [the run on 512 servers](../machines-nearly-full.md).

**Symptom.** One host was lost, and all others lost power during a checkpoint that would fill the cluster to 90%. With over 99% written, the last calls waited for 5 minutes and got `ENOSPC`.
The cluster was 92% full. 50 servers were at 100%, and a fifth below 85%.

**Cause.** The catch-ups saturated the hosts' processors, so the servers on the slower hosts were bypassed, and 20 GiB went to delegates. Neither defence scales to that:
at most a third of the servers can be overfull, and a server borrows only for the lagging peers in its sample of 16, out of 255. Nothing returned to its home during the catch-up.

**Fix.** A home that lacks room answers its own stripes with `Bypass`, so that the client hands them off like those of a slow one. A location record takes no space. That needs no knowledge of the peers, and no new message or format.
It does so only up to the bytes that it has stored for other shards, or a narrow file would fill its spares. The last 1/64 stays for fragments that find no delegate, and a client asks up to 12 more delegates if they are overfull.

| Simulator: 16 servers without a reserve or failover, 4 to 7 of them slow for 30 or 45% of a checkpoint | Before | After |
|---|--:|--:|
| Plans with `ENOSPC` at 90% full, of 12 | 9 | 2 |
| At 94% | 12 | 7 |

In the plans that still fail, the disks that we looked at all end above 88%. Narrower groups have probably taken the margin then.

On the machines, the same faults then left 97 servers at 100%, and the checkpoint succeeded.

**Two regressions of the first version,** found by model-run tests of the change. The full home pulled every such stripe back, into its rebuild reserve: when idle, and in passes. Limiting only the former was not enough.
And data of other shards counted long after its deletion, so a narrow file did fill its spares. Every byte that the disk frees now lowers the count, which errs on the side of `ENOSPC`.

**A third regression is open.** After a drain on 4 hosts of 2 disks, clients can now fill all disks, and with `--keep` past their limits, to 37 MiB instead of 28. The delegates probably borrow for the full home as if it lagged.
If the cluster is filled until `ENOSPC` and then loses a host, its rebuild lacked room in 5 of 18 runs, and in none of 9 without the handoff. We kept the fix, since the earlier `ENOSPC` failed running jobs from 46% full without any fault.

**Limit.** The count of bytes is in memory, so a server that restarts after it has filled hands off nothing.

**Test.** `DisplacedStripeTest`.
