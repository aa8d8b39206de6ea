# Stall detection

**Problem.** A server that runs for 0.1 s of each second left writers 11% of their rate, and [stayed healthy](bugs/periodic-stalls-are-not-detected.md).
A false failover uses up the domain that parity covers, so a saturated or paused cluster must cause none.

| Option | Judgement |
|---|---|
| Let the straggler detector's evidence decay instead of resetting it | Not built. Versions and location records come from the home, so a handoff waits for each stall too. A paused process also sees no backlog: the requests are in its sockets. |
| Clients report slow answers | Not built. It was [removed once](straggler-detection.md), and a client cannot tell its own pauses from the server's. |
| Fail over for late timers alone | Not built. An overloaded host would move shards. |
| Average the stalled time, and compare it with the peers' | Chosen. |

## The limits

| Limit | Reason |
|---|---|
| A time constant of two leases, and an excess of 0.4 | One stall of a whole lease gives 0.39, so a single pause never moves a shard before the lease does. |
| A ping makes an idle server sample too | Otherwise the only busy server of a host that stalls as a whole would stand out. |
| Reports count for half a lease from their request | After a common pause, older ones lack stalls that the server itself has counted. |
| Short disk stalls count only below a third of the peers' peak rates | A cgroup quota stops a saturated disk for most of each 100 ms. Only the throughput tells that from a fault. |

## Results

Simulated seconds until the shard is given up, with a lease of 10 s and one caller, rounded up to whole periods:

| Period, stalled share | Process | Disk, writes | Disk, reads |
|---|--:|--:|--:|
| 0.1 s, 90% | 14 | 20 | 23 |
| 1 s, 90% | 12 | 10 | 14 |
| 1 s, 60% | 22 | 25 | 25 |
| 3 s, 90% | 12 | 15 | 15 |
| 8 s, 70% | 24 | 24 | 24 |

On real processes (five servers, one writer, `SIGSTOP` for 0.9 s of each second, a host at a load average of 30), three runs had 9 to 13% of the healthy rate in the first 10 s,
and 73, 81 and 144% in the fourth. The baselines varied with the host's load.

## What failed

| Missed case | Cause | Change |
|---|---|---|
| Disk stalls of 5.6 s, one writer | A call that waits for a record without data has no flow, so the server counted as idle. | A pending disk request counts as use. |
| Disk stalls of 2.7 and 5.6 s, 32 readers | Stalls were ignored while reads were bypassed, and the bypass ended in each period. | Only short ones are ignored. |
| Disk stalls of 90 ms, 32 writers | They measure 60 to 80 ms, which was below 50 ms plus twice the peers' delay. | The larger of the two counts, not their sum. |

## Cost

Counted, not measured: 50 timer events a second on a server in use, 20 bytes in each ping reply, and up to 35 pings a second while stalls occur. No call gains a round trip or a flush.
A server that still stalls at its return slows the job until it is detected again; its absence then doubles.
