# A write left the modification time unchanged if a clock was behind

**Found by:** a model-run reading of the journal, and later a model-run test with libfaketime.

**Symptom:** With its mount one hour behind, or after all clocks had stepped back, an overwrite changed neither time of the file,
so `rsync` kept the old contents.

**Cause:** A write carries the writer's time, and counts only if that is later than the file's.

**Fix:** A client uses the time of the metadata service, which each view carries. It fetches a view every 10 minutes while it
makes calls, and after a step of its own clock. Each open file also has a `FileClock`, which issues times above those in the file's
record, in size replies and in acknowledgements. If an acknowledgement shows a future time, the write logs its own again before it returns.
A file that is more than a second ahead advances by a whole second at the first change through each open file.

Rejected:

- The storage server's clock, or a server that adds to its stored time. A delayed copy of a write would change the time of an idle file.
- A cluster clock that never steps back. One wrong forward step would date all later files in the future.
- The earlier limit of one second above a server's or service's clock. With a slow server it hid writes itself.

**Still open:** a write reaches only some servers. If the service's clock steps back, or two services disagree, a client that has the file open can
miss a later time that another client has logged on other servers. Its writes leave the times unchanged until it queries the size or writes to
one of those servers. The same holds if those servers did not answer the library's query at the open within 250 ms. The fix needs one
order of all writes to a file, which the servers do not have.

**Cost:** See [the wall clock](../wall-clock.md#cost).

**Tests:** `FileTimeTest`, of which `AWriteAdvancesATimeThatOnlyOtherServersLoggedAfterItsOpen` is the expected failure, and `WriteTimeTest`.
