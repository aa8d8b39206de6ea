# Modification times

## Problem

Writers published their write times to the metadata service in the background, at most every 10 s. A killed writer or mount never
published the last one, so a backup that compares times skipped acknowledged bytes for good. A live writer had a sibling fault: a
backup that ran between a write and its publication skipped the file, and the next one, which takes files newer than the
previous run, skipped it too.

## Options

| Option | Verdict |
|---|---|
| A metadata call in each write | Data calls must not need the metadata service, and 4,000 writers would saturate etcd. |
| A lease: store a time 10 s ahead before writing | The same dependency, once in 10 s. The times of a closed file would move until the lease ends. |
| The servers' table of recent changes | It is not durable, and it counts repairs as changes. |
| A field in `FileState` | It changes the log, the index and the event log. |
| **A size mark without a home, with the time as its version** | Chosen. It ends at 0, so it changes no size, and no truncate removes it. Merging, mirroring and catch-up need no change, and neither does the disk format. |

With parity every write stores a size mark on two servers, so the time costs 20 bytes and no message. Without parity a write may
skip its mark, so its last flow logs the time in the commit of its data. `stat` asks every server for the size anyway.

The time is the writer's, so both copies are equal. The latest time wins, so [clocks that disagree](bugs/slow-clock-keeps-modification-time.md) need care.

`cp -p` sets an old time after its writes. The file's record therefore keeps when the time was last set, by the caller's
clock, and earlier write times are ignored. The change time cannot serve for that: a `chmod` would hide a write.

## Wrong guess

I first kept the publication beside the marks. Its time is taken after the acknowledgement, so other hosts saw the time of an idle
file move by a few milliseconds, which `tar` reports. It is deleted, and with it an etcd write in every `close`.

The deletion broke the quota counter for a quarter of an hour, and no test noticed: it took an unchanged record for an unchanged size. It now
asks the servers for their change times, which also covers a killed writer.
