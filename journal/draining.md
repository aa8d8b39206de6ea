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
