# A paused server stopped the freeing of overwritten data (partly open)

**Found by** the tests of full disks, and shown on real processes.

**Symptom.** Overwrites on a server that was 75% full got `ENOSPC` while another server was paused or absent.

**Cause.** An old fragment whose parity is on that server may still protect the other members of its group, once the server returns.
Only the holder knew those members.

**Fix.** A writer stores the id, the collector and the member count of its planned group in each fragment. While a holder does not answer,
the homes report their obsolete fragments to the collector, which releases them once it has counted all.

**Safety.** The condition for freeing is unchanged: every member is hidden by fragments that have had durable parity, and the home knows
that no pass has regrouped its own. Every group that the writer sends is a subset of the planned one, so none protects a live byte.
The difference is that the holder keeps a group whose members are freed, as after a rebuild. A scan can list those only as missing
fragments that are hidden, and a pass frees the group. `specs/obsolete_groups.pml` has the collector.

| Other option | Judgement |
|---|---|
| Free the fragment anyway | A second lost disk would then lose data although the paused server returns. |
| Store each group's members on a second server | A further record for each group, which must be freed too. |
| Start the rebuild when dead data fills a disk | Not built. It needs failover and room, and the writes wait for it, but it would cover the open cases. |

**Cost.** Disk format 4: 13 bytes for each fragment and each member. One pass for each affected region when the holder answers again.
Those jobs are in memory, so if all homes of a group stop cleanly before that, its parity stays until the next pass or scrub.

**Open.** What only a pass can free still waits for the server or its rebuild: groups with a live member, concurrent small writes,
regrouped fragments, and data from before the start of its home. A report to the collector is sent once; if it is lost, its group waits too.

**Tests.** `UnavailableHolderTest`, `ReturningHolderTest`, `SeededBug.collector_releases_with_live_member`,
`ObsoleteExchangeTest.CollectorReleasesNoMemberWhileAnotherIsLive`.
`tests/known_issues/paused_server_stops_freeing.py` shows a partly overwritten group, and is expected to fail.
