# What parity costs a client

**Question.** What does the default cost against `--redundancy none`, for each pattern and call size?

A write without parity is request, data and size mark; a write with one flow carries its mark. Parity
adds a flow, concurrent with the marks, which has a handshake of its own. Reserving the parity's buffer
while the data is in flight would save that round trip, but would hold one server's buffer while waiting
for another. It was not built.

| Call | Round trips, `none` | Round trips, parity | Flushes in sequence, `none` / parity |
|---|---|---|---|
| One server | 2 | 4 | 1 / 2 |
| Several servers | 3 | 4 | 2 / 2 |

## Measurements

16 servers on memory-backed storage, single runs on a busy shared 32-core machine, so differences
below about 20% are noise. The parity bytes are exact. `bench/run-suite OUT parity` runs these
workloads.

| Processes, pattern, call | Parity bytes | Write MiB/s, parity / `none` | p50 ms | Client CPU s/GB |
|---|---|---|---|---|
| 1, 8 KiB | 100% | 3.6 / 13.3 | 1.5 / 0.2 | 53 / 11 |
| 1, 47,008 B | 82% | 21 / 29 | 1.6 / 1.1 | 9.5 / 6.5 |
| 1, 1 MiB | 13% | 130 / 113 | 6.7 / 7.3 | 2.3 / 2.1 |
| 16, strided, 47,008 B | 82% | 95 / 130 | 6.3 / 3.9 | 11.7 / 7.5 |
| 16, file per process, 1 MiB | 13% | 552 / 520 | 26 / 26 | 2.6 / 1.9 |
| 16, shared, 1 MiB | 13% | 525 / 504 | 27 / 27 | 2.5 / 2.0 |
| 16, file per process, 16 MiB | 7% | 1,503 / 1,960 | 134 / 113 | 1.15 / 0.76 |

A 1 MiB call on 16 servers touches all of them, so no server is left for one group's parity and it
needs two groups. Calls below a stripe unit are mirrored; extent lists and write-behind avoid that.
The XOR is done with the checksum, just before a fragment is sent, so the caller's memory is loaded
once and no XOR is left for the final round.
