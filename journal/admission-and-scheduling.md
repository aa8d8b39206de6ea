# Admission and scheduling

## Problem

2,000 processes can ask one 100 MiB/s disk for 20 s of work at once. Memory must stay flat, no
process may starve, and paused clients must not stall the others.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Order | Oldest slice first; a retry carries its age | Round robin by chunk: all calls finish late and together, and each file's runs in the log shrink to one chunk |
| Age of what | One slice | The whole call: a call of many GiB would outrank every small call until it ends |
| Table full | The newest waiting flow gets BUSY if an older one arrives | Refusing the newcomer: a refused client could lose for ever |
| One greedy connection | At most a quarter of the pool and 512 flows | No limit: one slow link could hold every buffer |
| Slow disk | Lend only what it commits in 500 ms | The whole pool: 6 s of queue at 10 MiB/s, which can no longer be reordered or handed off |
| When to revoke | Only while flows wait for an exhausted pool | Always: it punishes a descheduled client when nobody gains |
| Timeouts | One scan each 100 ms | Timers for each flow: several tree operations for each 64 KiB |

The rejected options were ruled out by argument and not built.

Writes and reads have separate schedulers and pools. Size queries, marks and versions use neither.
Parity flows go first and have an eighth of the pool to themselves, because they end a call.

## Paused clients

A paused client's queued request still gets a ring, and holds it for the 500 ms timeout. With 500
such clients and 896 buffers that is five timeouts in a row.

The first remedy gave a new write flow one credit, for 5 s after any revocation, and the rest of its
ring once its first chunk arrived. It could not work for reads, whose first chunks the kernel accepts
even from a paused reader: behind 500 readers that stopped with four flows each, another client
waited 10.4 s, and the disk loaded a ring for each of them in vain.

Now a stall makes the server probe every waiting client, and skip it until it answers. All paused
clients together then cost one timeout and one pool of loads, in both directions
(`OverloadTest.ManyPausedReadersCostOneTimeoutAndOnePoolOfLoads`). A probe wakes each waiting client, so
they are sent only while idle peers hold an eighth of the pool. Answering `Busy` instead would have
needed no new message, but would count as a refusal and add the client's backoff.

A slow link looks like paused clients: credits stay unused for seconds. The timeout is therefore
four times a moving mean of the peers' delays, from 0.5 to 10 s. We guessed that this would prevent
all false revocations. It does not: when a link slows down suddenly, the first timeout fires before
any long delay has been seen. Up to one pool of data is sent twice, and after that none
(`OverloadTest.CreditTimeoutAdaptsToSlowLink`).

## Frames outside the pools

Each connection could hold 4 MiB of unsent replies and 1 MiB of an incomplete body for 20 s, so 4,000
stalled clients could take 20 GiB. Calls in progress were bounded by count alone. The connections of a socket
loop now share a `FrameBudget`, which needs no lock. The options were compared by argument:

| Past the budget | Verdict |
|---|---|
| Stop reading sockets | Breaks I1, and stalled clients block the others until their timeout |
| Close the connection that grows | Stalled clients keep the budget, and every large call fails for 20 s |
| Close the largest | Many small stalled clients displace one healthy client with a large reply |
| Close the oldest | In a burst of healthy clients, no transfer may finish |
| **Close stalled ones, then the largest, of equal ones the newest** | Chosen. A body counts with its declared size, so a nearly complete one is not the largest |

Replies count only after the socket has refused them, so a burst that the kernel accepts closes nothing.

## Measurements

`experiments/server_tuning/overload.sh`: 2,000 processes, two 1 MiB calls each, one disk capped at
100 MiB/s. In each phase 400 processes are stopped for about 15 s. One run, on a busy machine.

| Phase | MiB/s, whole phase | Server RSS | Server socket memory | Maximum latency | Retries |
|---|--:|--:|--:|--:|--:|
| Write | 98.6 | 91 to 109 MiB | at most 5 MiB | 26.0 s | 738 |
| Read | 93.6 | 148 to 165 MiB | 44 MiB while stopped, otherwise below 1 | 23.7 s | 510 |

- A call waits 20 s by arithmetic (2,000 MiB outstanding), and the stopped processes account for the
  rest. In an earlier run, whose processes were stopped only at the start, the median write took
  19.9 s and the slowest 20.6 s. Its read phase ran at 96.7 MiB/s.
- RSS rises by 18 MiB over 4,000 MiB of writes. We attribute that to the index's write buffer, but
  did not run long enough to see it level off.
- While readers are stopped, the others get about 85 MiB/s: the disk also reads for the stopped
  ones, whose sockets keep about 110 KiB each until they are closed.

With the probes, the same script gave 99.1 MiB/s for the write and 98.9 for the read (one run, busy
machine). The slowest calls took 22.6 and 22.4 s, RSS peaked at 110 and 160 MiB, and the sampled socket
memory at 5 MiB.

At a quarter of the scale model (64 disks of 8 MiB/s, 1,000 processes, two 4 MiB calls each,
parity; one run, busy machine), write and restart both reached 92% of the caps, with no BUSY and no
retry.

## Fetches of a stalled client

Fetches of single fragments, which serve degraded reads and rebuilds, have their own permits, and only the
connection's timeout freed those of a client that had stopped reading. In the simulator, one such client delayed
another's fetch by 30 s. Now a holder whose socket accepts nothing between two scans, 2 s apart, is closed while others wait.
Unlike flows, waiting fetches are not probed, so many paused clients with full queues still take turns.
