# A server that is cut off serves a deleted file for a lease (open)

**Found by:** an independent model-run test of the core.

**Symptom:** Reads through an open handle succeeded for 9 s after the deletion, where the guarantees allow 1
s. They returned the last contents of the file.

**Cause:** Deletions arrive with heartbeats, and a server answers for a lease without one.

**Fix:** None yet. The deletion would have to wait for every server of the file or for its lease, so one
absent server would delay every `unlink`.

**Test:** `DeletionRaceTest.AHomeThatIsCutOffFromTheMetadataServicesServesNoDeletedFile`, as an expected
failure.
