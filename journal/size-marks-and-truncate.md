# Size marks, truncates and what a server may forget

## Problem

The size of a file is the largest mark over its servers, and a truncate clamps the marks that are
older than it. A mark is (home, version, end). Keeping one for each write is 7 million records for
each server and checkpoint, so marks must merge. The starting design merged them below a version
floor that trails the longest write deadline.

Reading that rule against a delayed truncate showed a hole before any code existed. A truncate takes
its versions, is committed in etcd, and reaches one server after that server's floor has passed it.
If the marks (v1, 100) and (v3, 50) were merged into (v3, 100), a truncate to 0 at v2 leaves the size
at 100 instead of 50.

## Options

These were compared on paper; only the last was built.

| Option | State for each file and home | Why not |
|---|---|---|
| Merge below the floor | 1 mark, plus those above the floor | wrong size after a late truncate, as above |
| Keep every mark that no other dominates | 1 for appends; one for each write when ends decrease | unbounded for a file written backwards, or overwritten in random order |
| Truncate epochs: each server orders the truncate when it applies it | 1 mark | a truncate that timed out and is applied later erases newer acknowledged writes |
| Log a boundary when a truncate takes its version | 1 for each truncate | the mark's second copy, on another server, does not know the home's boundaries |
| **Round the mark's version down at the home** | 1 for each truncate or restart | chosen |

## Decision

`Ready` carries a `mark_version`: the latest version that the home gave to a truncate of this file,
or the start of its incarnation. All writes between two truncates share it, so their marks merge by
maximum on any server, and the comparison with a truncate's version gives the same answer as the exact
version would. The table of truncate versions is in memory and hashed by file id; a collision or a
restart only starts a new mark.

That made `FileState` a value whose `Merge` is commutative, associative and idempotent. Marks,
truncates and deletions all became one record type, and catch-up copies them in any order.
`tests/unit/protocol/file_state_test.cc` checks 500 random orders against a sequential run.

Two further consequences:

- A read gets the size before the data. In the other order, a reader can see a hole, then a size that
  a concurrent append has just raised, and return zeros that the file never held.
- Servers take truncates and deletions from one ordered event log in etcd instead of having them
  pushed. A client that dies after its commit then needs no special case, and a process with only a
  capability cannot forge a truncate.

## The versions must be a consistent cut

The history checker found a size that no serial order gives ([history-checker.md](history-checker.md)).
A truncate took its version from server A, a write with its last byte on A ran and returned, a second
write with its last byte on B ran and returned, and only then did the truncate's request reach B. The
first write survived, and the later one was truncated. We had assumed that per-server order was enough,
as it is for bytes; but the size is one value with marks on many servers. `specs/truncate.pml` missed it
because it checks each write against the truncate, and not two writes against each other.

| Option | Why not |
|---|---|
| Lock the file's writes on every server, then take the versions | A paused server or client would block writes that miss it (promise 5). |
| Take the versions again when a server answered late | Only narrows the window, and needs clocks. |
| Two rounds, repeated until no write falls between them | Safe, but a file that is written continuously is never truncated. |
| **Two rounds; a repeated attempt also holds the file's writes for a bounded time** | Chosen. |

If no server gave a write a version between its two answers, the first versions all describe the instant
between the rounds. Safety does not depend on the hold, which only gives progress. The first attempt has
none, so a truncate that waits for a paused server delays nobody. The hold then doubles from 4 ms to
2 s, and expires by itself. A held write gets `EBUSY`, so it keeps no buffer. `specs/truncate_cut.pml`
verifies the rule, and fails without the second round or with a restart that forgets the writes.

## Omitting a covered mark

Without parity, a write that touches two servers pays a second commit for its mark. 72% of the
47,008-byte strided calls do. A mark changes nothing if its home already has a durable one with at least
its version and end, so the home reports its latest mark in `WriteAck`, and the client omits its own.
The report is taken after the whole batch, which includes the marks that other writers' flows carried.

[Commit records](commit-records.md) have since replaced the rule. Its model, `specs/covered_marks.pml` in release 0.4.0, verified the rule (873,315 states). It fails if the version is ignored, if the
mark is another home's or is not yet flushed, and with parity, where the covering mark may lack its
second copy. With parity the mark shares the parity's round, so omitting it would save no round anyway.

Quiet machine, 8 disks of 100 MiB/s, 64 processes, no parity; commit fc8737c against e16e2e9 (with the build fix of 6dd58a7), three
alternating runs. The helper threads of that range are inactive at this call size.

| Profile | Before, MiB/s | After | Median call, ms | Client CPU s/GB |
|---|---|---|---|---|
| Flash | 609, 618, 649 | 687, 688, 683 | 4.5 to 3.0 | 6.9 to 5.8 |
| Array | 122, 116, 120 | 146, 150, 144 | 15.5 to 10.8 | 6.7 to 6.3 |

We hoped for twice the throughput, and got 11% and 22%. The likely reason is that the foremost processes
still extend the file and need both commits, and the others cannot overtake them without doing the same.

## Cost

A truncate costs one more round trip to its servers.

A file keeps each truncate that [may hide data](bugs/growing-truncates-have-no-bound.md) and that no later one undercuts.
