# Few ranks, and the start of a job

## Few synchronous processes

A synchronous process has one call in flight, so round trips can leave the disks idle.
`bench/run-suite OUT few_ranks`: 16 flash disks of 100 MiB/s (raw 1,600), parity, commit e16e2e9 (with the build fix of 6dd58a7), quiet
machine, one run. `tests/delay_line` adds the 2 ms. Reads follow the writes without a restart.

| Processes, call | Write MiB/s: loopback, 2 ms | Median write, ms | Read MiB/s: loopback, 2 ms |
|---|---|---|---|
| 1, 1 MiB | 249, 79 | 4.0, 12.3 | 735, 254 |
| 1, 16 MiB | 1,395, 864 | 9.2, 17.8 | 1,597, 1,556 |
| 16, 1 MiB | 1,288, 1,030 | 9.2, 15.2 | 1,514, 1,494 |
| 16, 16 MiB | 1,494, 1,480 | 189, 189 | 1,595, 1,586 |
| 64, 1 MiB | 1,377, 1,342 | 45, 46 | 1,597, 1,587 |
| 64, 16 MiB | 1,474, 1,444 | 638, 705 | 1,595, 1,577 |

One writer's call takes 8.3 to 8.6 ms longer at 2 ms, which is the protocol's four round trips: request,
data, parity request, parity. We looked for a further wait, such as a credit round or a window, and
found none. With 64 MiB in flight the writes are within 5% of the parity ceiling (1,412 MiB/s at 1 MiB,
about 1,500 at 16 MiB).

Neither handshake can go: the first assigns the version ([inline-writes.md](inline-writes.md)), and the
second posts the buffer (I1), which a client may not hold while it waits for other servers (I3). **With
16 MiB or less in flight at 2 ms, the disks therefore stay partly idle.** Larger or asynchronous calls
avoid that. Part of the second handshake was [later overlapped](parity-handshake.md).

## Connecting during the create

On separate machines, the first 5 s of a 54 s checkpoint go to 256,000 connections. The variant in
`experiments/early_connect` starts them once a metadata call has waited 20 ms. 500 processes make one
4 MiB call each on 64 memory-backed servers; one quiet host, three alternating runs:

| Connections open | Write MiB/s | Median open, ms | Client CPU s/GB |
|---|---|---|---|
| **On first use** | 3,003, 3,174, 2,979 | 61 | 2.9 |
| During the create | 2,817, 2,816, 2,853 | 285 | 3.3 |

It loses 6%. On one host the start is bound by CPU time, so connections that carry no data yet delay
the creates and the first writers. On separate machines it could hide at most the creates, which took
up to 1.0 s there; that was not measured. Connections still open on first use, and the 5 s remain.
