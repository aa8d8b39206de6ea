# Size leases that a server can recall

## Problem

A file's size is the largest mark on any of its servers, so each size query goes to all of them. Python's `read_bytes` made five queries for each file, and a plain `open`, `read` and `close` two.
With 64 servers, that was 359 and 134 TCP segments for each file, and most of the CPU time of servers and mounts.

The [lease of listings](listings.md#size-leases) could not serve an `open`: a program that reads a file and then rewrites it would wait 250 ms for each.

## Design

The server sends each holder a recall when it stores a size mark. The writer waits for the answers, which an engine gives at once, or for the end of the term.
A query waits likewise if its answer differs from what the holders have. That keeps sizes from falling between two hosts, and covers truncates, which return on the reply of a query.
`specs/size_lease_recall.pml` models this. It needs format version 9. A lease of an older client is the same entry in the server's table, without the recall.
