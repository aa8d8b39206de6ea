# The size of an idle file changed between reads

## Problem

Seeds 50098277 and 61101107 (`--focus failover`), about 1 in 100,000, read an idle file twice and got two sizes. In both, a
write had failed after one server had stored its size mark. A size query may skip one server: it waits 20 ms for the last
one, and not at all for one that it believes to be unresponsive. So the size depended on which servers answered first, for as long
as the file existed.

An earlier fix copied the marks when a shard returned, but only those of the files that *peers* listed as recent, and a file whose only
recent record was that mark is not among them. A client that dies between the two copies needs no failover at all.

## Options

| Option | Result |
|---|---|
| The query waits for every server | Breaks promise 5. |
| The client finishes the marks of a failed write in the background | Does not cover a client that dies. |
| Read repair: a query that sees the largest mark once stores a second copy | The size never falls, but it can still rise between two reads of an idle file. During a checkpoint the newest mark is nearly always on one server, so every `stat` would cost a commit. |
| **The server that stores a mark checks its second copy a second later** | Chosen. |

The server sends the marks that it received, in batches of 64 files, to the server that the client named, which stores only those
that it lacks. A healthy write therefore costs one index lookup and no record. After a start, the server sends the marks of its
recent files. The stable position waits while a copy is pending, or a long partition followed by a crash would lose the work.

The first version sent all of the file's marks. Neighbors have different ones, so nearly every round stored a record, and the
marks spread over the server set.

## Superseded processes

`ProbeRequest` and `DamageRequest` did not name their sender's incarnation. A directed test sends the damage mark of a superseded
home: the peer stored it, the home copied it in its next scan, and reads of intact data failed with `EIO`. Both requests are now
fenced. A search for other requests that destroy something without a fence found one: an acting owner that has moved a live
copy frees the old one, which its successor may have chosen instead.
