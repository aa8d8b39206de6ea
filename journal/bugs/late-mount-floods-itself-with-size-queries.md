# A mount that was short of CPU time flooded itself with size queries

**Found by** a run at full size: a restart of 20,000 ranks took 147 and 177 s instead of 45. A model-run test reproduced it with 500 open files of 64 servers on a seventh of a core.
There, 19,077 renewals had started after 40 s, each with 64 queries, and all had timed out.

**Cause.** For each file, one server's report of a lost watch started a size query to all servers. So did two late polls, even if the mount's own loop was late.
While that query ran, each further report started another, with a deadline that a late loop missed. That work made more watches expire.

**Fix.** The bounds for one file are now:

| Event | Work |
|---|---|
| A poll reports a lost watch. | One `WatchSize` frame to that server, and none if the inode stays inflated. The next poll reports any change in between. |
| Polls are late. | The inode is inflated, once. A file that is open for reading and appending gets one query after they have ended. |
| A poll reports a change. | One query at a time. For an inflated inode, a late reply counts only if the change is certainly newer than the last query. |

A poll that installs the watch by itself would save that frame, but needs a new wire format.

| 500 readers on a seventh of a core | Release 0.5.0 | Fixed |
|---|---|---|
| CPU time for each byte, relative to 20 readers | above 5, unfinished | 1.9 and 2.0 |
| Slowest 4 KiB read after a pause of 3.5 s, with 1,000 open files | 8.7 and 16.3 s | 0.20 to 0.37 s |

The first column is the finder's. The second is from a machine with a load average of about 100.
Most of the remaining factor is the cost of 500 processes, not of the delay: the same 500 readers cost the mount 3.9 s of CPU time on a whole core, and 5.4 s on a seventh.
In three runs whose core had nine further busy loops, the read did not end within 80 s. The ratio was 1.8 to 2.0 by then.

**Test.** `LostWatchTest.AMountThatHasLostItsWatchesSendsOnlyItsPolls`.
