# A log against writing in place

## Problem

A server receives thousands of interleaved 64 KiB writes, and each must be durable before it is
acknowledged. The array profile allows 100 MiB/s and 400 operations a second, so an operation must
carry 256 KiB on average.

## Roofline

Operations that the kernel's cap charges for one durable 64 KiB write on ext4, from the time that a
loop of direct writes takes on a 400 IOPS disk:

| Target of the write | `fdatasync` | `O_DSYNC` |
|---|---|---|
| Preallocated, never written (the journal must convert the extent) | 3.97 | 3.97 |
| Written before | 1.90 | 1.90 |

Writing in place costs at least one operation for each unit even if all flushes are shared, so it
cannot exceed 25 MiB/s. A log shares the write and the flush.

## Options

One array disk, 64 writers, quiet 32-core machine, three runs:

| Option | MiB/s |
|---|---|
| In place: fio, 64 files, direct 64 KiB writes with `fdatasync` | 14.4, 13.5, 13.8 |
| The log, through the whole product (1 MiB calls on 8 disks, for each disk) | 98, 101, 97 |

The figures above 100 come from the cap's initial burst. The price of the log is paid by restart reads
([read-prefetch.md](read-prefetch.md)) and by cleaning ([steady-state.md](steady-state.md)).

## Decisions within the log

- **One file, grown with `fallocate`.** One `fdatasync` covers every segment, and no directory entry
  needs a flush. A server without data allocates nothing, and the first write allocates 40 MiB, so
  64 local servers start at once. Free segments that were written before are used first, because
  they halve the operations of a commit.
- **Zeros only where operations are scarce.** Zero-filling gives new segments the cost of used ones,
  but writes every byte twice. It was first rejected outright, and is now decided while the log runs
  ([batch-policy.md](batch-policy.md#zeros-ahead-of-the-log)).
- **A chain of batches.** Each header names its own cursor, its predecessor's position and the next
  cursor. Recovery needs no scan, and an intact batch behind a torn one cannot come back after a
  restart, because the new incarnation's positions differ.
- **Torn tail or damage.** The last batch before a crash is ambiguous unless each commit flushes
  twice. Instead each header records what was flushed before it, and the superblock records it
  every 50 ms, sharing the log's flushes. That costs up to 5% of the array's operations, and leaves a
  window of about 100 ms.
- **Reads do not pin segments.** A read checks the segment's generation when it completes, and is
  repeated if the segment was reused. A client that stops reading therefore never blocks cleaning.
- **Unaligned data is packed.** Padding 47,008 bytes to whole blocks would waste 4.6%.

## Faults found

- The layout of a batch depended on whether `malloc` happened to return an aligned address, so
  simulations did not replay. It now depends only on sizes.
- The cleaner moves damaged data with its original checksum. After a crash within 100 ms, recovery took
  that batch for a torn one, and discarded the acknowledged records in and behind it. It now checks
  the source of a move that does not match.
- A segment with a damaged header cannot be cleaned, but its free space still counted as usable.
- Client connections could take every file descriptor, and the index's next flush would then stop the
  server. Connections now leave a reserve.
