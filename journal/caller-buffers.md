# Buffers that change during a call

## Problem

A write read the caller's buffer three times: for the checksum, for the XOR and in `sendmsg`. The server
compares the first with the third, and the client checked again before new parity. Nothing compared the second.
A byte that changed and changed back therefore gave an acknowledged write whose parity protected no member of
its group: 4 of 60 files were unreadable after one lost disk. Other changes gave `EINVAL`.

Reads had the same fault. They verified the bytes in the caller's buffer, so a changing or aliased buffer gave
`EIO`; they took group members for a reconstruction from it; and overlapping extents were copied from it.

## Options

| Option | Verdict |
|---|---|
| Compare checksums after the XOR too | It only narrows the window, and equal CRCs prove nothing about blocks that embed their own. |
| Copy each chunk only while it is sent, and again for a retry | A retry must send the same bytes under its version. If they have changed, it needs a new version, which could overwrite a newer write. |
| **Copy each slice once, and keep the copy until its parity is durable** | Chosen. Reads arrive in such a copy, and leave it once the slice is verified. |

Callers that own their buffers pass `BufferAccess::kExclusive`. The public API has no such flag, because a wrong
one would lose data silently.

Reads have since [lost their staging copy](one-rank-copies.md#reads-without-staging), except for reconstructions.

## Bounding the copies

One budget for the engine would let the calls that wait for a paused server stop all others. So does a budget for
each server, if a slice holds its share at the healthy ones while it waits. A slice is therefore charged in full,
and only to the servers that it still waits for. It starts when all its servers are below 256 MiB.

A slice that waited for an earlier overlapping write while it held a charge could block that write's later
slices for good. It now waits for its predecessors first.

Blocks of 64 KiB are recycled, and freed after a second without use.

## The history checker

A tenth of its reads and writes now have a thread that toggles the first byte. On 0.2.0 it reports `EINVAL`
within 200 calls. With that error tolerated, a toggle every 20 µs found nothing in 10,000 calls and 8 lost disks:
checksum and XOR are microseconds apart. A thread that spins for the first 5 ms found the lost data (`EIO`, "the
parity group has lost a second member") after 8,600 calls.

## Modification times

The library set none. A time that the servers log with the size mark would survive a killed writer, but needs a
record for every write, also below the size. The client instead stores the time in the background, as the mount
does: at once after the first write, so that a killed writer has changed it too, then every 10 s and at the close.

## Cost of the copy

A quiet 32-core machine, 16 servers in memory; a series of writes and reads through the C API by 1 and 16 processes,
three alternating runs. CPU time is that of clients and servers together.

| | Seconds | CPU seconds |
|---|---|---|
| Before (c56d71d) | 21.5 (20.9 to 23.4) | 214 (210 to 238) |
| With the copy (48cc5ed) | 23.2 (22.0 to 24.5) | 237 (233 to 258) |
