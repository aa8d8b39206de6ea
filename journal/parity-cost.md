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

`bench/run-suite OUT parity`; quiet machine, 16 servers on memory-backed storage,
loopback, 1 run each. Cells are parity / `none`.

| Processes, pattern, call | Parity bytes | Write MiB/s | Write p50 ms | Client CPU s/GB | Read p50 ms |
|---|---|---|---|---|---|
| 1, 8 KiB | 100% | 6.8 / 16.0 | 1.15 / 0.46 | 43 / 17 | 0.33 / 0.30 |
| 1, 47,008 B | 82% | 33 / 48 | 1.34 / 0.97 | 9.3 / 5.5 | 0.59 / 0.46 |
| 1, 1 MiB | 13% | 345 / 439 | 2.8 / 2.2 | 1.8 / 1.5 | 1.2 / 1.2 |
| 16, strided, 47,008 B | 82% | 307 / 410 | 2.2 / 1.7 | 11.2 / 6.9 | 0.82 / 0.82 |
| 16, file per process, 1 MiB | 13% | 2,515 / 2,871 | 6.0 / 5.1 | 2.1 / 2.0 | 3.2 / 4.3 |
| 16, shared, 1 MiB | 13% | 2,517 / 2,562 | 5.9 / 5.8 | 2.1 / 2.1 | 3.3 / 3.6 |
| 16, file per process, 16 MiB | 9% | 4,731 / 4,849 | 44 / 41 | 1.6 / 1.5 | 29 / 33 |

A 1 MiB call on 16 servers touches all of them, so no server is left for one group's parity and it
needs two groups. Calls below a stripe unit are mirrored; extent lists and write-behind avoid that.
The XOR is done with the checksum, while the requests are in flight, so no XOR is left for the final
round. The table is from version 0.1.0.

## After the helper threads and covered marks

Only a busy machine was available (load average 130 to 150 on 32 cores; one run each). Its throughput is
noise: with 16 processes, `none` was often slower than parity. The CPU times are steadier.

| Processes, pattern, call | Client CPU s/GB, parity / `none` | Write p50 ms |
|---|---|---|
| 1, 8 KiB | 58 / 18 | 1.5 / 0.43 |
| 1, 47,008 B | 12.3 / 6.0 | 1.6 / 1.0 |
| 1, 1 MiB | 2.9 / 2.2 | 5.8 / 5.0 |
| 1, 16 MiB | 1.1 / 0.74 | 14.7 / 13.1 |
| 16, strided, 47,008 B | 13.0 / 6.2 | 3.1 / 2.8 |
| 16, file per process, 1 MiB | 2.5 / 1.8 | 13.1 / 14.9 |
| 16, shared, 1 MiB | 2.6 / 1.9 | 10.7 / 16.0 |
| 16, file per process, 16 MiB | 1.1 / 0.65 | 43 / 61 |
