# Ring depth and chunk size

## Problem

A flow holds at most `ring_depth` buffers of `chunk_size` bytes. Larger values overlap more network
and disk time and cost less CPU. Smaller ones let the same pool serve more flows at once.

`experiments/server_tuning/measure.sh` with 1 MiB calls, one server without parity, and a disk capped
at 105 MB/s and 400 IOPS. Medians of 3 runs in MB/s, on a busy machine; the CPU figures are noisy.

## Ring depth, with 64 KiB chunks

| Depth | 1 process, write | 1 process, read | 64 processes, write | 64 processes, read | RSS with 64 |
|--:|--:|--:|--:|--:|--:|
| 1 | 9 | 103 | 103 | 101 | 43 MiB |
| 2 | 16 | 105 | 103 | 106 | 50 MiB |
| 4 | 26 | 115 | 102 | 106 | 64 MiB |
| 8 | 37 | 111 | 103 | 106 | 86 MiB |
| 16 | 35 | 111 | 103 | 107 | 90 MiB |

With one writer the ring is worth 4x, since each turn of it costs a flush. With 64 writers it is
worth nothing: other flows fill the batch. We expected depth 1 to ruin the restart by scattering each
file, but it loses only 5% here, where readers run in the writers' pattern. Depth 16 equals 8 because
the client cuts flows at 8 chunks, so this does not show what a deeper ring could gain.

A second sweep used 32 KiB chunks, so that one flow of 512 KiB has 16 of them (one process, 512 KiB calls,
the same disk; medians of 3 runs in MB/s, with the range):

| Depth | Write | Read |
|--:|--:|--:|
| 1 | 3 (3 to 3) | 57 (57 to 57) |
| 2 | 5 (5 to 5) | 67 (66 to 68) |
| 4 | 10 (10 to 11) | 82 (78 to 82) |
| 8 | 19 (17 to 21) | 112 (112 to 116) |
| 16 | 35 (34 to 50) | 114 (113 to 118) |

A lone writer's rate is proportional to the depth until the ring holds its whole flow. A lone reader
reaches the cap at 8. The default was therefore 8, which held a whole flow of the default 64 KiB chunks.

It is now 16, since a write of up to 1 MiB for one server is [one flow](server-cpu.md). One process with 1 MiB calls and
64 KiB chunks, on the same disk:

| Flows for each call | Depth | Write | p50 ms |
|---|--:|--:|--:|
| Two, then the size mark | 8 | 35 (35 to 36) | 12.1 |
| One | 8 | 33 (33 to 35) | 11.8 |
| One | 16 | 64 (63 to 66) | 6.4 |

## Chunk size, with a ring of 8

| Chunk | 1 process, write | 64 processes, write | 64 processes, read | Write CPU s/GB | Read CPU s/GB |
|--:|--:|--:|--:|--:|--:|
| 16 KiB | 15 | 103 | 105 | 2.0 | 2.4 |
| 64 KiB | 36 | 104 | 105 | 1.4 | 1.2 |
| 256 KiB | 33 | 103 | 106 | 1.3 | 1.0 |
| 1 MiB | 77 | 102 | 106 | 1.1 | 0.8 |

On an uncapped disk, 256 KiB chunks write 19% faster than 64 KiB with a third less CPU, and read no
faster ([server-roofline.md](server-roofline.md)). A 1 MiB chunk doubles one writer's rate, because
the call is then a single flow whose size mark shares the data's flush.

The default stays 64 KiB. In the main job a server's share of a call is one 64 KiB unit, and a credit
reserves a whole chunk however small the data is, so 1 MiB chunks would leave the pool 64 flows
instead of 1,024. A cluster of few servers with large calls can use `--chunk-size 256KiB`.

This sweep found a bug: the store was opened with the default chunk size, so every write failed
above 64 KiB. `ChunkSizeTest` now covers it.
