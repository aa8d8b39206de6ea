# How the preload library takes over data calls

This is the design of release 0.2.0. [host-engine.md](host-engine.md) replaced its client engine, shared memory and offsets.

## Problem

FUSE splits a 16 MiB write into 16 serial requests, each of which waits for a durable acknowledgement.
Measured with one process and 16 memory-backed servers on a quiet machine (three runs, MiB/s):

| 16 MiB calls | C API | Mount | Preload |
|---|---|---|---|
| Write | 1,235 to 1,450 | 288 to 315 | 1,431 to 1,513 |
| Read | 1,020 to 1,270 | 643 to 745 | 837 to 1,061 |

The library has to close that gap inside programs that do anything with their descriptors.

## Which file is a descriptor?

| Option | Verdict |
|---|---|
| Interpose `open`, `dup`, `fcntl`, `close` and keep a table | Not built. `fclose`, raw system calls and `exec` change descriptors unseen, and a stale entry writes to the wrong file. |
| **Ask the kernel on each call** (`statx` with `AT_STATX_DONT_SYNC`, `F_GETFL`) and cache only "not ours" | Chosen. A stale entry can only send a call through the mount. No `open` variant is interposed. |

Cost for other files, on a busy machine: 6 million one-byte calls of `dd` took 1,459, 1,735 and
1,713 ms without the library and 1,873, 1,848 and 1,973 ms with it, or 20 to 70 ns a call. Loading the
library and its dependencies added 3 to 5 ms to each `exec` in the same runs. Linking the C++ runtime
statically might cut that; it was not tried, because Debian's libfmt would still load the shared one.

The file offset stays in the kernel too: `lseek(SEEK_CUR)` reserves a range atomically, also between
processes. The first version gave the range back and repeated the call when it had to fall back to the
mount. That overwrites another writer that has reserved the next range meanwhile, so the fallback now
uses the reserved offset.

## The library's own descriptors

Daemons and shells close or replace every descriptor. Guarding ours in `close`, `dup2` and
`close_range` misses raw system calls, after which a frame could be sent into the program's file. So
the client's threads get a private table (`CLOSE_RANGE_UNSHARE`). The price is one more thread
switch per call, since the program's threads cannot reach the event loop's eventfd. Median latency of
an 8 KiB read was 233 to 262 us through the C API and 303 to 377 us through the library; from 1 MiB on
no difference was measurable on that busy machine.

A quiet machine shows one. With B4's 16 MiB calls, in three alternating runs, the C API read 4,040, 4,025 and 3,960 MiB/s
and the library 3,788, 3,738 and 3,675: **93%, where the target is 95%.** The median call takes 0.2 ms longer. Writes gave 1,688, 1,777
and 1,842 against 1,837, 1,804 and 1,608. I guessed that the cause is the wake-up of the library's thread, and let it spin
for 0.3 ms after a fast call. Eight alternating runs on a busy machine gave 3,376 to 4,480 MiB/s, against 3,166 to 4,543
without, so it was not kept.

## What the mount must still know

Lost locks, buffered writes and modification times concern calls that the mount no longer sees. An
ioctl for each call would put FUSE back on the data path. Instead the mount shares a few words for each
file in System V memory. Unlike a memfd, its id fits into an ioctl reply, and a user cannot truncate
it under the mount. The word for locks is a *deadline*, not a flag, so a paused or killed mount stops
the library's writes without doing anything. Past the deadline the call goes through the mount, which
knows who held the lock.

## Settings of `run`

Four ranks writing a 21 MB field with independent MPI-IO through the library, busy machine, alternating
runs, start-up included:

| Setting | ms |
|---|---|
| OMPIO (one durable call for each 2,888-byte row) | 11,350; 10,587; 10,485 |
| **ROMIO** (data sieving under cluster-wide locks) | 2,204; 2,006; 2,332 |

ROMIO also reports errors, so `run` prefers it. A 16 MiB sieving buffer gave 940 against 1,299 ms in one
run; it needs a hints file on every host and was left out. Turning off OMPIO's locks was dropped
before it was measured: OMPIO sieves too, and would corrupt files.

gfortran writing 63 MB took 654, 907 and 940 ms with its 128 KiB buffer, and 648, 504 and 470 ms with
4 MiB. A larger buffer would multiply the bytes of small random reads.
