# A server on a full file system restarted itself on SIGTERM

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** It registered again and served, until `cluster down` or systemd killed it.

**Cause:** The index's last checkpoint failed with an error after which a server reopens its store, and the
stop request belonged to the instance that had just ended.

**Fix:** The process remembers the request, and exits with a warning that its next start counts as unclean.

**Test:** `FullFileSystemTest.AServerStopsAndKeepsItsData`.
