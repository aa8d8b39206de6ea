# A client's connections on a slow network

## Problem

With 4,000 processes on 921 machines, a few calls took 38 to 54 s when the network delayed first
packets by seconds ([full-fan-in.md](full-fan-in.md)). [timeouts-under-load.md](timeouts-under-load.md)
has the server's side. The client had two timeouts that discarded work which could still succeed:

- An unanswered probe closed the connection after 5 s, even one that was still being established or
  was delivering data ahead of the probe. Slow flows and parity holders were probed after 25 to
  100 ms, so the limit was often 5 s from the start of the call.
- The handshake had 10 s. An attempt that needed longer could never succeed.

Short timeouts had a purpose: the kernel doubles its retransmission interval, so a connection that
waited through an outage can stay silent for as long again.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Longer or doubling timeouts | A dead connection, or one in backoff, then makes its rank late by the same time. |
| `TCP_RTO_MAX_MS` alone | Needs Linux 6.15, and does not help when the peer has lost the connection. The sockets use it too. |
| Move the requests to a standby connection | Saves one handshake, but streams and credits belong to a connection. |
| **Overlapping attempts** (`net/connector.h`) | The first attempt runs for 60 s. A second starts after 4 s and is restarted every 4 s, or every 12 s once the peer's kernel has accepted it. The first `Challenge` wins. |
| **Replace only on evidence** (`client/connections/connection_watchdog.h`) | After 3 s without a received or acknowledged byte, a trial connection is opened. The old one is closed only if the trial ends and the old one is still silent 0.75 s later. |

## Measurements

`bench/run-suite OUT network_faults`: real TCP through `tests/delay_line`, 32 processes, 8 disks of
20 MiB/s, parity. Seconds for the write and the read, one run each on a busy machine. Neither version
had `TCP_RTO_MAX_MS`. An outage is a blackhole route towards the clients.

| Fault | Before (62c15a6) | After | Healthy plus the fault |
|---|---|---|---|
| None | 5.1 / 4.2 | 5.1 / 4.1 | |
| Every SYN delayed by 3 s | 8.0 / 7.1 | 8.0 / 7.2 | 8.1 / 7.1 |
| by 6 s | 11.1 / 10.1 | 11.0 / 10.1 | 11.1 / 10.1 |
| by 12 s | never connects | 17.3 / 16.1 | 17.1 / 16.1 |
| Outage of 4 s | 9.2 / 8.0 | 9.1 / 8.1 | 9.1 / 8.1 |
| of 7 s | 12.5 / 11.3 | 12.4 / 11.3 | 12.1 / 11.1 |
| of 14 s | 20.4 / 19.6 | 19.4 / 18.3 | 19.1 / 18.1 |
| of 27 s | 32.4 / 31.8 | 32.9 / 32.2 | 32.1 / 31.1 |

We expected the old client to fail at 6 s and to be seconds late after outages. It was not: when all
servers are equally late, nothing probes them early. Only delays above 10 s reproduced a failure here,
so it is not proven that these timeouts caused the calls of 38 to 54 s. The new client is at most 1.1 s
late, of the 5 s that B8 allows. `tests/simulation/connection_test.cc` also covers attempts and
connections in backoff, and a link of 1 KiB/s.
