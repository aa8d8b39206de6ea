# A write from a host with a slow clock left the modification time unchanged

**Found by:** a model-run reading of the journal.

**Symptom:** With its mount one hour behind, an overwrite changed neither time of the file, so a backup would
skip it.

**Cause:** A write carries the writer's time, and counts only if that is later than the file's.

**Fix:** Each view from the metadata service has its time, and a client advances its own clock to it. It
fetches a view in the background every 10 minutes while it makes calls. The service also limits the time of a
`utimensat` call from a fast clock, which would hide later writes. The storage server's clock was rejected: a
delayed copy of a write would then change the time of an idle file.

**Cost:** The clocks of the servers and metadata services must agree within a second.

**Test:** `WriteTimeTest.AWriteFromAHostWithASlowClockAdvancesTheTime`.
