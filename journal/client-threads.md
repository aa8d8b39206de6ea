# One client at 3.2 GB/s

**Problem.** One I/O thread writes 1.1 to 1.4 GiB/s with parity. Its profile has no single hot spot:
the copy into the socket 14%, CRC32C 10%, XOR 10%, and most of the rest in the loopback TCP stack and
wakeups. At 0.7 to 0.9 CPU s/GB, 3.2 GB/s needs three cores.

## Options

| Option | Verdict |
|---|---|
| One thread for each group of servers | Not built: a parity group spans all servers. |
| Always several threads for large calls | Not built: 4,000 processes would multiply their connections, and smaller slices cost parity (9.4% with 8 threads against 7.0%, at 16 MiB on 16 servers). |
| Pass whole slices to other engines while the first thread is busy | Chosen. The protocol logic stays single-threaded, and a process that waits for disks never starts a second thread. |
| AVX-512 for the XOR | No gain that a busy machine could show (647 to 716 against 662 to 818 MiB/s). Not kept. |
| Write each flow's chunks at once, while they are in the CPU cache | The same (656 to 790 MiB/s), and a failed write would re-enter the receive path. Not kept. |

The first rule for dropping the workers used the same threshold as for starting them. With workers the
first thread mostly waits, so they were switched on and off. They now start at 40% and stop at 5%.

## Results

`bench/run-suite OUT threads`: one process, 16 servers on memory-backed storage, all on one quiet
32-core machine. Write / read in MiB/s, single runs, before the TCP change below. The target is 3,052.

| Threads | Parity, 16 MiB | Parity, 256 MiB | `none`, 16 MiB |
|---|---|---|---|
| 1 | 1,108 / 1,514 | 1,438 / 2,120 | 1,439 / 1,712 |
| 2 | 1,792 / 2,296 | 1,945 / 4,091 | 2,319 / 2,417 |
| 4 | 1,761 / 884 | 2,957 / 4,904 | 2,378 / 1,562 |
| 8 | 1,933 / 770 | 3,893 / 4,914 | 2,470 / 1,153 |

256 MiB calls pass the target. 16 MiB calls miss it: at 3.2 GB/s such a call has 5 ms, and its rounds
(request, data, parity, mark) are sequential, so no thread count overlaps them. Asynchronous calls
would.

## Reads that stalled for 120 ms

About 1% of 16 MiB reads took 110 to 135 ms, which explains the low read figures above. Wrong guesses:
the server's 100 ms scan, and page faults in its cache. A trace showed that both flows of one connection
stalled, until about the time of the client's first probe, and the kernel counted thousands of zero
windows. The explanation that fits: loopback segments are 64 KiB, so a young connection's window can be
below one segment without the receiver announcing more. `TCP_MAXSEG` of 16 KiB removed the stalls.
Alternating runs on a busy machine:

| Segment size | MiB/s | p99 ms |
|---|---|---|
| 64 KiB | 630, 759, 692 | 126, 58, 122 |
| 16 KiB | 861, 878, 1,138 | 58, 31, 34 |

On the quiet machine, 16 MiB reads then reached 2,464, 2,976 and 2,834 MiB/s with 1, 4 and 8 threads
(medians of three).
