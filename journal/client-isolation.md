# Keeping a paused server out of other calls

**Problem.** Three things can make a call depend on a server that has none of its bytes: a shared
window, the parity holder, and the second copy of the size mark.

| Question | Options | Choice |
|---|---|---|
| Limit on granted but unsent bytes | One budget for the client, with an estimate of its link; or an age limit for each connection | Each connection: a write waits while that connection has had a backlog for 20 ms. A slow client link backs up all connections, so the total is the same, but a paused server's backlog cannot block others. |
| A group whose only possible holder is paused (15 members on 16 servers) | Always leave two servers out, which costs 7.1% parity instead of 6.7%; or split on demand | Split into halves, each of which can use the other's servers. |
| When to replace a holder | After a multiple of the usual latency; or after an unanswered probe | Probe. The first option caused 2,601 replacements in a healthy 7 s run ([detection](straggler-detection.md)). |
| Order of overlapping asynchronous writes | Wait for the earlier write; or for its version from the same home | The version, so the later write does not wait for the earlier one's other servers. |

## Measurements

`build/tests/bin/isolation_benchmark`: 64 clients write and read 64 KiB units of one file, skipping
one server, and each has a write pending on that server. 16 disks of 50 MiB/s, 4 s for each phase,
single runs on a busy machine.

| Redundancy | Server | Units/s | p99 ms | Maximum ms |
|---|---|---|---|---|
| Parity | Running | 2,673 | 68 | 146 |
| Parity | Paused | 2,828 | 55 | 212 |
| `none` | Running | 5,742 | 38 | 155 |
| `none` | Paused | 5,516 | 38 | 110 |

A server killed at peak and started 5 s later (256 processes, 4 MiB calls, 5 GiB): no call failed.
The write took 11.8 s against 7.1 s, and the restart 11.6 s against 6.6 s. All flows that wait for a
server share one reconnection timer, so a process makes at most three attempts a second.
