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

## Cost

A file keeps each truncate that no later one undercuts. A program that appends and truncates to the
new size in a loop adds one entry for each iteration, until it truncates to a smaller size.
