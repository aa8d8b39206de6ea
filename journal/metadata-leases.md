# Leases without etcd's leases

## Problem

Two guarantees rest on leases: at most one process answers for a server id, and a lock holder knows
of a loss before another client gets the lock. Both must hold while any one etcd member is paused.

## Options

1. **etcd leases**, the original plan. Rejected after reading etcd's issues
   [15247](https://github.com/etcd-io/etcd/issues/15247) and
   [12528](https://github.com/etcd-io/etcd/issues/12528). A leader that stalls keeps answering
   keep-alives after it has been replaced, and revokes every lease when it wakes. The first gives a
   holder a lease that the new leader expires; the second would drop all locks and all servers after
   one pause. We did not reproduce either, nor establish whether Debian's 3.4.23 has a fix.
2. **A heartbeat is a linearizable read**, and a replacement revokes the record and then waits. Safe
   and free of writes, but nobody can tell a live holder from a dead one, so a mistakenly started
   copy would evict a healthy server. Not built.
3. **A heartbeat is a conditional write.** Chosen. Every service polls the lease keys twice a
   second. One that has seen the same revision for 1.1 lease durations, on its own clock, ends the
   lease with a transaction that is conditional on that revision. Safety needs only linearizable
   transactions and clock rates within 10%. The write also publishes the log position.

So `KeyValueStore` has one method and no leases, and the in-memory version is 100 lines.

## Cost

One small write for each server and second, which [batching](metadata-batching.md) merges. With
three etcd members and three services on one busy 32-core machine (load average about 30), in one
run each with simulated servers that only register and send heartbeats:

| Servers | All registered and live | Heartbeat p50 | Maximum |
|---|---|---|---|
| 64 | 63 ms | 9 ms | 14 ms |
| 1,000 | 489 ms | 14 ms | 30 ms |

## Details that mattered

- **Liveness is separate from the lease.** A closed connection or 3 s of silence takes a server out
  of new layouts. That is only a hint, so it can be quick.
- **An etcd outage must not expire everything.** A gap of 1.5 s between two polls restarts every
  measurement.
- **Wrong guess: a replacement can give up after three lease durations.** The simulator failed 2% of
  its seeds: each restart of a service began the wait again, and a server whose predecessor was dead
  exited with `EADDRINUSE`. That error now needs an observed renewal; otherwise the call waits.
- **Wrong guess: only a cluster with parity needs a repair order.** Without parity, a stale disk
  whose loss the operator accepted got none, and its lost bytes read as zeros. The simulator and a
  server test both caught it.
- **A copy of a data directory has the same disk id.** Only the same boot id, device and inode of
  the locked file prove that the previous process is dead.

## Failover, measured

`FailoverTest` runs six clients through create, rename and unlink, and pauses or kills each of the
three processes in turn. One run, at a load average of about 90; no call failed.

| Fault | Longest cycle for each process (ms) |
|---|---|
| etcd member paused | 1,467; 485; 1,486 |
| etcd member killed | 1,696; 134; 1,472 |
| Service paused | 795; 830; 843 |
| Service killed | 157; 153; 112 |

The times above a second fit etcd's election timeout. A paused service costs the 750 ms after which
a client tries the next one.
