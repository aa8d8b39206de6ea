# One rank's copies

## Problem and roofline

The [private copies](caller-buffers.md) made one client of the C API 6 to 26% slower than 0.2.0. The [shared buffer](host-engine.md) made one rank under `run`
23 to 49% slower. It should keep 90% of the C API's rate.

All figures are from an idle 32-core AMD EPYC virtual machine with 16 servers in memory (`bench/measure-cpu`, 2 GiB of 16 MiB calls or 5 GiB of 256 MiB calls). A variant was
selected at run time in one build. They are median calls in ms, one for each run.

The library starts no thread (I23), so one core copies every byte. With its check of each page, that costs about 0.12 s/GB for a write and 0.18 for a read, whose source another
die has just written. So:

| Call | C API | The copy alone | Best case under `run` | Share |
|---|--:|--:|---|--:|
| 16 MiB write | 6.5 | 2.0 | The copy, then a call of 4 MiB for the last piece (4.0): 6.0 and two ioctls | about 100% |
| 16 MiB read | 3.8 | 3.0 | The servers' first data (about 1.7), then the copy: 4.7 and two ioctls | about 75% |
| 256 MiB write | 66 | 32 | One piece's copy more than the C API | 97% |
| 256 MiB read | 42 | 48 | The first data, then the copy | about 80% |

**On this machine no pipeline brings reads to 90%.** Only the mount's threads could copy faster, with `process_vm_writev`. That stays rejected: it names its target by a process id, so a root
mount could write into a process that has since run `exec` on a set-user-ID program.

## Reads without staging

A read was received into a staging area of 8 MiB for each slice, and copied out in a separate step by other cores. I22 only needs the checksum to be that of private bytes.
So a connection now receives 64 KiB on its thread's stack, checksums it there, and copies it to its target at once.

| What else read the buffer | Now |
|---|---|
| The checksum of each piece of a chunk | The pieces' checksums are combined, and compared with that of the whole payload. |
| A reconstruction, for the other members of a group | An engine stages its reads for a minute after a referral, a bypass or a failover. Until then it fetches the members. |
| Overlapping extents | Such a call is staged. |

Comparing a member's checksum after copying it out of the caller's buffer was rejected: blocks that embed their own CRC all have the same one. Restarting the slice at
the first referral was rejected too, since each new process would read one call twice.

| C API, MiB/s, one run | 16 MiB | 256 MiB |
|---|--:|--:|
| Staged, in an earlier series (0.2.0 there: 3,504 and 5,338) | 3,070 | 3,944 |
| Not staged | 4,009 | 5,283 |
| 0.2.0, on the same machine | 4,010 | 6,027 |

## Overlapping the library's copy

My first guess was that the rank waited for the event loop between its pieces. It now reads the mount's progress from the buffer's header, and a reader thread of the mount
answers its reports. That changed nothing for reads:

| Pieces of a 16 MiB read | 16 MiB | 8 MiB | 4 MiB | 2 MiB |
|---|--:|--:|--:|--:|
| Median call | 7.3 | 7.6 | 7.7 | 8.3 |

A trace showed why. The first piece was ready only when nearly all were, because each waits for its slowest server. So the mount now publishes each block of 64 KiB as it is verified,
and the rank copies blocks in any order. Such a copy is speculative: a flow that is repeated, or a truncate, sets a flag before it changes a published block, and the rank then copies again.

| Change, each alone | Without | With |
|---|---|---|
| Blocks as they arrive, 16 MiB read | 7.2, 7.0 | 6.0, 6.0 |
| Non-temporal stores in the library, 256 MiB read | 71, 73 | 61, 62 |
| The same, 16 MiB read | 6.7, 6.3 | 6.0, 6.0 |
| Non-temporal stores in the engine, 256 MiB read under `run` | 61, 57 | 59, 53 |
| The same through the C API | 44, 43 | 42, 42 |
| Checksum and XOR of a write on a 16 KiB copy, which is then stored past the cache; 256 MiB, C API | 67, 69 | 67, 66 |

The rank polls with `sched_yield` for up to 3 ms, and then with an ioctl every millisecond. That adds 0.15 CPU s/GB to a 16 MiB read, and only while the mount has at most two transfers.

## What gained nothing

| Variant | Without | With |
|---|---|---|
| Eight rounds of deferred callbacks between two batches of socket calls; 16 MiB read, C API | 4.1, 3.8 | 4.1, 4.1 |
| Each parity group sealed in four parts, since 9 groups leave 8 threads half idle; 16 MiB write | 6.8, 6.6 | 7.0, 6.6 |
| The size mark of a divided write during the earlier pieces' parity; 16 MiB | 9.2, 8.7 | 9.2, 8.9 |
| Write pieces of 4 MiB instead of 8; they also cost the servers 20% more CPU time | 9.2, 8.9 | 8.9, 9.2 |
| Pieces of 8 MiB instead of 16, for a 256 MiB write | 73, 71 | 76, 69 |

None was kept. **The 16 MiB write stays 2.4 ms behind the C API, about the time of its copy, although its pieces overlap.** I did not find the cause. The first 256 MiB call also
takes 200 ms, for the page faults of its buffer in both processes.

[The page of 0.3.0](figures-0.3.0.md#one-client) has the result.
