# Client read-ahead

## Problem

Classic netCDF reads 8 KiB at a time, and Fortran 128 KiB. Each call was a round trip to a server, so `ncks` took 48 s for a
file that it reads from ext4 in 0.5 s. The client kept no data, because any read must return every acknowledged write.

At 300 MB/s an 8 KiB read has 27 us. A round trip cannot fit, so a hit must need no message at all. Through the mount, the
kernel's request alone costs two thread switches, and a shard adds a third.

## What makes cached bytes current

| Option | Verdict |
|---|---|
| Validate each read at the home | Not built. It saves the data, not the round trip. |
| The kernel's page cache, invalidated [by the poll](appends-and-kernel-caches.md#reads) | Not built. Every read would be stale for up to 0.2 s. |
| Long leases that a write recalls | Not built. A paused reader forces a wait for the term anyway, and the server needs the holders and a channel to each. |
| A lease in the reply of each read flow | Not built. A read can queue for longer than a term on a busy disk, and a slow reader would fetch its data again. |
| **A lease of 250 ms in a call of its own, which a write waits out** | Chosen. |

The reply says how long the file has been unchanged on that home. A block is current if its fetch began after that change and the read began
before the lease ends. So the read flow is unchanged, a renewal revalidates old blocks, and the server keeps one expiry for each file.
A lease covers one home's bytes. The end of the file is never cached, so an extension needs no wait.

`specs/read_lease.pml` holds in 2.3 million states, and fails with each of seven weakenings. It confirmed two things that my first design lacked:

- That design delayed only the acknowledgement. But the simulator's oracle also forbids a read to go back behind a write that another read has seen, acknowledged or not.
  So the home delays the append, and grants no lease while one is pending. A truncate may be visible early, and only its return waits.
- A new incarnation knows no leases. It first refused writes for one term, which broke seven unit tests that write right after a restart.
  It now starts to serve one term after its registration. An acting owner does the same.

## Cost to writers

| Rule | Effect |
|---|---|
| No lease on a file that has changed within 100 ms | A checkpoint never meets one. |
| No lease for 2 s after a write has had to wait | Readers take at most one term in every 2.25 s. |
| An engine releases its leases before its own write | Reading a header and then writing costs nothing. |
| Read-ahead starts at the third read of a run, and only for reads of at most four blocks | Restarts and strided readers take no lease. |

A refused write first got `EBUSY`, and the client's exponential backoff made it take 543 ms. It now gets `Busy` with the remaining time.

## What to fetch

Each handle tracks eight runs, since programs read several variables in turn. A run's window starts at two blocks of 64 KiB and doubles whenever the reader has had to
wait, up to the length of the run and 4 MiB (512 KiB in the library, where every process has its own cache). Each home gets a call of its own, so that a paused server
delays only the reads of its bytes.

With a limit of 256 KiB instead of four blocks, the simulator's restart on 4 KiB stripes was read ahead, and fell to 7 to 14% of its rate beside a slow disk,
against the required 70%. The client reconstructs around a slow disk only if the call has read the other members anyway, and a call for one home has none. Reads of four blocks rarely had them before either.

The mount publishes each handle's next block to the threads that receive the kernel's requests. Seven of eight 8 KiB reads are then answered without a shard.

## Checks

A third of the simulator's seeds have a sequential reader on each client, with pauses around the term. With a lease that never expires, seed 8 reads stale bytes.
`stripeflow check --call-mix sequential` does the same with real processes, which it pauses.

## First results

No quiet machine was available, so these figures are from one with a load average of 70 to 100 on 32 cores, with four memory-backed servers. I measured no
change alone, and no baseline in the same run.

| Workload | Through the mount | ext4 |
|---|---|---|
| `dd bs=8k` of 88 MB, six runs, MB/s | 68, 89, 89, 110, 121, 204 | |
| `ncks` copy of 85 MB with 8 record variables, s | 1.09 | 0.26 |
| `ncks` copy of 81 MB with 12 narrow record variables, s | 1.04 | 0.20 |
| `cdo timmean` of the same two files, s | 0.56, 0.39 | 0.13, 0.15 |
| xarray `load` of the same two files, with Python's start, s | 3.33, 2.44 | 2.04, 1.17 |

I had read a trace of `ncks` on the narrow file before I let a run skip short gaps, so only the `cdo` and xarray rows are untuned.

## Toward 300 MB/s

The roofline for an 8 KiB read through the mount is one FUSE round trip. With the mount and `dd` pinned to one CPU of an 8-core virtual machine, it took 20 us (405 MB/s), including the
engine's own work. Unpinned, the same machine needed 100 us, and a 32-core one 45 us. So the cost was not the request but the wakeups: by `perf`, sending an interrupt in that
virtual machine took about 11 us, and I estimate 25 us more for a halted CPU to run. Each read paid that twice.

MB/s of `dd bs=8k`, from three or more runs each. The steps of the mount add up only where a row says so.

| Change | 8 cores | 32 cores | Verdict |
|---|---|---|---|
| Before | 80 | 175 to 185 | |
| Poll `/dev/fuse` after each small read | 119 to 130 | | |
| A shard publishes the next block before the reader reaches it | 70 to 88 (under `SCHED_BATCH`) | 189 to 220 | Kept. |
| With that: poll | 125 to 167 | 133 to 157 | Dropped. The kernel still wakes a sleeping thread for each request. |
| With that: all other threads leave the wait queue | | 96 to 122 | Dropped. |
| With that: both | | 178 to 249 | Dropped. The reader's own CPU still halts. |
| A polling `SCHED_IDLE` thread on the reader's CPU, beside the others | 97 to 110 | | Dropped. |
| The kernel's `fuse.wake_here` parameter, which Linux 7.3 has | 202 to 225 | | It is not the default. |
| **Published blocks, and one `SCHED_IDLE` thread on the reader's CPU, with the others paused** | 264 to 267 | | Chosen. |
| **The same, with three blocks for each wakeup of the shard** | 271 to 395 | | Chosen. The first read of each block had taken 77 us, and the others about 20. |
| **Under `run`: windows in shared memory** | 367 to 564 | 415 to 527 | Chosen. |

On the final code, `bench/measure-small-reads` gave only 157 to 176 MB/s through the mount on a 32-core machine, and 240 to 267 on another that was busy. It reads a file once, where the rows above repeat
the read, and the first machine's virtual CPUs waited for their host. I have not found the cause, so the gain of the chosen mode is shown only on 8 cores.

I had expected polling to be enough, and it made the larger machine slower.

The server needs `SCHED_IDLE`, because the scheduler would otherwise wake the reader on an idle CPU. Such a thread can starve, with the whole mount behind it. So a paused thread checks it every 2 ms,
and restores its policy if no read was served. That takes `CAP_SYS_NICE`, without which the mode stays off. Reads of 64 KiB gained nothing.

The kernel's page cache with the lease as the attributes' timeout would need no request at all. But that choice is made at `open`, for large reads too, and `stat` would then be stale for a term.

Under `run`, an ioctl copies up to 256 KiB of leased blocks into a shared buffer and returns their lifetime, which the library counts from the start of the ioctl. So a paused mount cannot extend it.
An engine releases its leases before its own write, so the mount fills no window of a file that is open for writing, and revokes them at such an `open` and at a truncate.

Reads of more than four blocks are [read ahead too](staged-writes.md#options-for-reads), if the mount knows their call.

## Under overload

With 4,000 readers of 256 KiB on four servers whose queues were 10 s long, the servers sent 3.6 times the bytes that were used. A block was dropped 5 s after its fetch *began*, while its reader still waited for an
earlier one, and each wait doubled the window. A simulated reader with one pausing home fetched 3.0 times its file. Now a fetch of more than one lease term stops both the ageing and the fetches ahead, and that reader
fetches each byte once.
