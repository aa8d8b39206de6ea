# The end of tombstones

## Problem

A server answers zeros for a file that it has no record of, because that is what a hole is. So each
deletion left a tombstone on each server of the file's set, for ever, and a recovering disk copied them
from every peer. An independent check measured reads waiting 2.5 s after a disk replacement with 4,000 files
ever deleted, and 220 s with 248,000. The event log had the same shape: one stopped server kept every event.

## Options

| Option | Outcome |
|---|---|
| Handles that expire, and tombstones that outlive them | Puts the metadata service on the path of long-open files, and rests on time. |
| A watermark, below which a server asks the metadata service once for each file | The first plan. Every entry point would need the check, writes and peers' calls included, and old files would stop working while etcd is down. |
| **A watermark, below which "no index entry" means deleted** | Chosen. Before it raises the watermark, a server gives each of its live files below it an entry. |

The third is only another representation of the same tombstones, inside the store. No caller changed,
and the data path has no new call. It costs an empty entry for each live file that has no bytes on a server.

No file may appear below the watermark later. Services hand out ids from blocks, but a create already compares
the membership key and discards a block from before its revision. So the floor is the next block's first id,
taken in a transaction that touches that key.

## Disks that missed deletions

Peers no longer have the tombstones, so a stale disk compares its entries with the list of its live files
before it serves. That costs time in proportion to the live files. It also replaced the separate
mechanism for tombstones that were lost on every server.

The same comparison frees the event log. Once it has more than 16,384 events older than a lease, the
services drop the deletions and every truncate that a later event replaces, whoever has not read them, and
record a horizon. Marking such a server as stale instead would have been simpler, but means data loss without parity.

## What the model found

`specs/file_watermark.pml`. The first design compared the entries and then raised the watermark. A late write
between the two steps creates an entry for a deleted file, which then lives for ever. The order is now the reverse.

## Measured

Only a short run on a machine with a load average of about 100, so its times are upper bounds:
`bench/measure-history OUT recovery 20000` (4 servers in memory) took 0.87 to 1.13 s from the start of an
emptied server to a verified read, and 1.1 to 2.0 s after a crash of all servers. The runs with a million
deleted files and with 1,000 rotations are not part of this entry.
