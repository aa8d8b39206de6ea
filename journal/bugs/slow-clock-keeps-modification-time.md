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

**Second fix:** a write reaches only some servers, so a client that had the file open could miss a later time on the others.
No reader can tell that from an ordinary earlier write. But the order matters only if somebody has seen the later time, and every size query reaches all servers but one.
So the query carries the client's time, and is repeated if it finds a later one. Each server keeps the maximum in memory, in 4,093 buckets of files, and returns it with
a write's acknowledgement. A writer that is more than 0.2 s behind it loads the file's times from the servers and the record, and logs its own again.
If that takes 250 ms, it continues from the maximum. After a server's restart, each open file queries the servers once. A truncate gets the times with its versions.

Also rejected:

- Raising each write to the maximum. One `find` during a wrong forward step would date all later writes in the future.
- Logging the reported time on all servers. The first `stat` of each file would flush every disk.

**Limits:** Within 0.2 s the times have no order, as within a tick on ext4. And if the write's servers have restarted since the `stat`, and those with the later time are silent,
nothing that the writer can reach knows of it. It would have to wait for servers that it does not use.

Without the writer's tolerance (`experiments/mount_answers/no_time_tolerance.patch`), `AWriteAdvancesATimeThatIsSlightlyAhead` no longer shows the bug. But a write after a size query from a host whose clock leads by 50 ms then queries the file's other servers.
In the simulator, with parity and two of those paused, it took 253 ms instead of 3. That breaks the promise that a paused server delays only its own requests, with clocks that are normal, so it was not merged.

**Cost:** See [the wall clock](../wall-clock.md#cost).

**Tests:** `FileTimeTest` and `WriteTimeTest`.
