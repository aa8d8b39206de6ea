# The rebuild of a large file with one stripe lacks room

**Open. Found by** a model-run test of the core. Release 0.5.0 has it too.

**Symptom.** 24 equal hosts were 91% full, and one had a file with `stripe_count=1` of about half its capacity. After that host's loss, its rebuild never ended, and nothing had warned of that.

**Cause.** The reserve assumes that all survivors share a rebuild. A file's records stay within its server set, so only its spares can take this one, while 20 hosts keep their reserve.

**No fix was built.** A layout never changes. Either each server would have to reserve room for the narrow files of which it is a spare, whose sizes it does not know, or a rebuild would have to copy files as a rebalance does.

**Test.** `KnownRebuildReserveIssueTest.FullClusterRebuildsALargeFileWithOneStripe` is an expected failure. With default striping, its rebuild ends.
