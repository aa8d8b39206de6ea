# Timeouts that fire under honest load

## Problem

With 4,000 processes on 921 machines, a few calls took 38 to 54 s after connection, handshake and
probe timeouts ([full-fan-in.md](full-fan-in.md)). That cluster is gone, so each suspect on the
server's side was examined on one host. Which of them caused those particular calls is not known.

| Suspect | Finding |
|---|---|
| Listen backlog | Not the cause, by arithmetic: `net.core.somaxconn` is 4,096, and 4,000 processes connect once each. Abandoned attempts add half-open entries, though, and beyond the backlog the kernel uses SYN cookies. The server speaks first, so a lost ACK then leaves a client with a connection that the server does not have. Only the client can recover from that. |
| Accept fairness | Not the cause: the listener takes 128 connections in each loop iteration, against 256 other events. |
| Handshake deadline | It fired after 15 to 20 s instead of the documented 20. Now 20 to 25 s. |
| Retransmission backoff | **A cause.** See below. |
| Credit revocation | **A cause.** See below. |

## Retransmission backoff

TCP doubles its retransmission timeout up to 120 s. After 5 s of heavy loss, some connections stay
silent for as long again, the client's probe takes that for a dead peer, and the call starts over.
`TCP_RTO_MAX_MS` (Linux 6.15) now limits the timeout to 2 s. Older kernels refuse the option, and the
client's probes remain the only remedy there.

`experiments/server_tuning/lossy_link.sh STRIPEFLOW DIRECTORY 50 5 2 --processes 300 --transfer-size
64KiB --total-size 150MiB`: half of the packets are lost for 5 s, and 2% afterwards. Three runs of each,
side by side on a busy machine.

| Limit | Checkpoint, s | Slowest call, s | Retries |
|---|---|---|---|
| 120 s | 15.2, 17.2, 17.4 | 11.0, 13.1, 13.7 | 10, 11, 19 |
| 2 s | 9.0, 11.0, 13.2 | 8.9, 9.3, 10.1 | 0, 0, 0 |

## Credit revocation

The timeout for unused credits adapted to the mean delay of all peers. That handles a slow link at
the server. A single slow client among thousands of fast ones does not move the mean, so it lost its
credits on every retry for as long as others were waiting, which is the whole checkpoint. In the
simulator, a client that needs 2 s for a chunk failed 8 times and finished after all 1,000 other calls.

Each peer now also has its own lower bound, which doubles with each of its stalls, up to 10 s, and decays
with each prompt chunk. `OverloadTest.SlowClientAmongFastOnesIsNotStarved` requires success within 5
attempts. A paused client costs no more than before, because its first stall ends all of its flows.
A stalled reader loses its connection, and that bound with it, so a new connection starts from the age
of its first request, which includes the earlier attempts.
