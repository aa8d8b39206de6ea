# Large `write` and `read` calls

## Problem

The kernel splits a call into serial requests of 1 MiB, and each waited for its own commit or round trip. One rank with 64 MiB `write` calls got 5% of 16 disks of 100 MiB/s, and
its `read` calls 30%. The library had served these calls until that [lost data](exact-calls.md): only the kernel can lock the file offset.

## Roofline

For a 64 MiB call, the disks need 43 ms with parity, and 40 ms for the read. Every byte must also pass through a request, since a reply cannot exceed its request's size.
fio spends a further 21 ms between two writes on their contents, so even a call that took only the disks' time would reach about 63% of the raw rate.

## Options for writes

| Option | Verdict |
|---|---|
| Reply to the early requests before they are durable | Not built. After a failure the kernel returns their count, and a killed writer leaves a gap. |
| The library copies the data to its shared buffer, announces it, and makes the real call | Not built. It misses C streams, static programs and everything past its buffer, and costs one more copy, since the engine must not trust shared memory. |
| **The mount reads the system call from `/proc`, and copies the data with `process_vm_readv`** | Chosen. The copy is private, so the engine needs none. |
| Write the next piece while the kernel sends the requests of the previous one | Not built. It would hide most of the third phase below. But a write would then be running while its caller has no request, and could be killed, reaped and followed by a truncate. |
| `fs.fuse.max_pages_limit=4097` | The package sets it. I could not change it on the test machine, so it is not measured here. |

The first request's write simply becomes longer, so locks, quotas, mapped pages and the kernel's size are handled as before. To the kernel's state, the later requests are
like a thread that is slow to process its reply.

## What keeps it exact

| Hazard | Rule |
|---|---|
| The call ends early, and the thread then writes other bytes at the next offset | Each later request is compared with the copy. A mismatch is an ordinary write. |
| An invalid address, `ulimit -f`, a quota or a full disk would have shortened the call | The copy ends at the first two. After the others, the request is repeated alone. |
| `dup2` gives the descriptor another description of the file, whose offset `/proc` then shows | With several descriptions, the offset counts only if the thread's earlier requests confirm it. |
| An asynchronous request is taken for the thread's synchronous call | Nothing is staged while the thread has a second request, and further ones wait for the staging. |
| The thread id passes to a set-user-ID program | The pending request pins the thread, and the call is read again after the copy. |
| The buffer is a mapping whose pages wait for the mount | The copy is abandoned after 1 s. |

## Options for reads

| Option | Verdict |
|---|---|
| Fetch the whole call at its first request, without a lease | Not built. There are no bytes to compare, so a later call could be taken for the same one and get old data. |
| Read ahead of any three consecutive requests | Not built. A strided reader of 4 MiB calls would look sequential, and fetch up to twice its data. |
| **Read ahead under [leases](read-ahead.md), as far as the call's extent from `/proc`** | Chosen. The extent is only a hint. |

A fetch for one home cannot bypass a slow disk. So a large read waits for one lease term at most, and an engine with more than two such readers, or with slow fetches, reads as before.
The threads that receive the kernel's requests now answer reads of any size directly from the blocks.

## Results

MiB/s of one process under `run`, on 16 disks of 100 MiB/s with parity. Three alternating runs of an -O1 build, on 32 cores that other jobs kept 89 to 99% busy.
"Before" is the same build without the look-up of the call.

| Workload | Before | After | `pwrite` or `pread` |
|---|---|---|---|
| fio, 64 MiB `write` | 47, 41, 48 | 457, 330, 373 | 611, 425, 539 |
| fio, 64 MiB `read` | 209, 215, 226 | 864, 679, 728 | 1,113, 722, 1,080 |
| `fwrite` of 16 MiB | 50, 40, 43 | 290, 146, 199 | |
| gfortran, 16 MiB records | 51, 30, 48 | 198, 134, 159 | |
| `dd bs=128k` of 512 MiB in MB/s: a window of 4 MiB, then of 16 | 498, 359, 535 | 628, 656, 811 | |

**The write reaches about three quarters of `pwrite`, and misses the target of 80% of the raw rate, as `pwrite` does here.** Its phases, as medians of three runs with half of the CPUs idle:

| Phase | ms for 64 MiB | CPU, by `perf` |
|---|---|---|
| The look-up and the copy, on 8 threads | 6, 9, 10 | 0.56 s/GiB, half of it for pinning pages |
| The write | 62, 67, 67 | 0.9 s/GiB |
| The 63 later requests | 32, 43, 41 | 0.57 s/GiB: 39% for the kernel's copy, 19% for the comparison, and the rest for pinning and wakeups |

A whole `pwrite` took 68 to 82 ms in those runs, so the third phase is the difference.

## Costs

- Each request of 768 KiB or more that may start a call reads `/proc/PID/syscall` once, also if the call is no longer than the request.
- A large reader now takes leases, so another host's write to its file can wait 250 ms, once in 2 s.
- A file that was written in the last 100 ms gets no lease, and is then read without read-ahead for a second. One of about 20 runs of the 64 MiB `read` was slow throughout (184 MiB/s), and I did not find why.

## Tests

`tests/mount/staged_write_test.cc`, `LargeCallReadAheadTest`, and `MountReadAheadTest.AReaderWithLargeCallsSeesEachChangeOfEitherMount`.
