# A paused server stops the freeing of overwritten data (open)

**Found by** the tests of full disks, and shown on real processes.

**Symptom.** Overwrites on a server that is 75% full get `ENOSPC` while another server is paused.

**Cause.** An old fragment whose parity is on the paused server may still protect the other members of its group, once that server returns.
Only the holder knows those members.

**Options.** None was built.

| Option | Judgement |
|---|---|
| Free the fragment anyway | A second lost disk would then lose data although the paused server returns. |
| Tell the home which fragments have a mirror | It covers only writes to a single server, and leaves the holder with groups that nothing frees. |
| Start the rebuild when dead data fills a disk | It needs failover and room, and the writes still wait for it. |
| Store each group's members on a second server | Enough for whole overwrites, at the cost of a further record for each group. Partial ones also need passes that leave a server out. |

**Test.** `tests/known_issues/paused_server_stops_freeing.py`, expected to fail.
