# Draining a server

## Problem

A layout is fixed at creation, and clients use it without asking the metadata service again. So a
file cannot leave a server in place; it has to be copied. Copy and rename alone loses data: a process
that has the file open keeps getting acknowledgements for writes to the old file, which the rename
then deletes.

## Options

| Option | Result |
|---|---|
| Wait until the files are deleted | Safe and free, and enough for rotating checkpoints. It is the default, but it never ends for other files. |
| Copy, compare again, then rename | Narrows the window, but a write between the comparison and the deletion is still lost. |
| Take the file's lock | Locks are advisory, and the data path takes none. |
| A fence in the servers' memory | Lost if a server restarts between the copy and the rename. |
| Change the layout in place, with epochs | No disruption, but every data message, group and mark would need an epoch. Not built. |
| **A durable seal** | One bit in the file's state. Chosen. |

The seal is a log record like any other, so the log's order decides. A commit reports whether the
file was sealed before it, and the server then answers `EROFS` instead of the acknowledgement. Every
acknowledged write therefore precedes the seal on each of its servers, and the copy reads it. A write
that loses the race is an ordinary failed write. Background records are unaffected, because only the
acknowledgement is refused. The check costs one comparison for each chunk.

The rename is conditional on the file's id, name and last truncate, so a concurrent rename or truncate
makes the file wait for the next pass.

## Evidence

`DrainTest.MigrationKeepsEveryAcknowledgedConcurrentWrite` overwrites a 32 MiB file in 100-byte
writes during its migration. With the seal removed, the copy lacked acknowledged writes in 3 runs
of 3. With it, the writer gets `EROFS` and every acknowledged byte is in the copy.

## Costs

File state only grows, so a seal cannot be undone. To keep a file from staying read-only, the command
checks health and space before it seals, and defers signals to the end of the file. Programs that
have the file open get errors, which is why migration is an option.

## Stale reads after the rename

Servers learn of a deletion with their next heartbeat. For up to a second after the rename they still
served the sealed file, while the copy already took writes: 5 of 5 migrations gave stale reads.

| Option | Result |
|---|---|
| The command waits for the servers after the rename | Too late: the copy is writable from the rename on. |
| Delete the old data before the rename | A crash in between leaves the name on a deleted file. |
| Hide the copy until the servers have applied the deletion | A new state in every lookup. |
| **A server fetches its events before it answers from a sealed file** | Chosen. If the file is not deleted then, the rename had not happened when the read began. It costs one call to the metadata service for each batch of concurrent reads, and only for sealed files. |

The history checker had no fault that replaces a file. A first `drain` fault, which only migrated
files under the random workload, found nothing in 15 drains: a worker's next write fails with `EROFS`
and drops its old handle before it reads. The fault now also keeps a handle from before, writes through
a new one, and reads through the old one. That found 3 to 5 violations in 3 of 3 runs on the old server.

### The check was lost once, and read leases bypassed it

A rewrite of the server's read-ahead deleted the check from `LoadChunks`. Only the random fault test
covered it, and that test failed in a minority of runs, because a client that must first ask for the
size still got `ESTALE`. Two directed tests in `DrainTest` now cover it.

Read leases came later and had the same fault: a client renewed its lease on the sealed file and
answered from its cache while the copy took writes. A seal now waits for the granted leases, at most
one term, and a sealed file gets no new one. A seek checks for the replacement as a read does.
