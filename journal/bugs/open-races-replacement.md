# An `open` that raced a rename on its own mount returned a stale descriptor

**Found by:** an independent model-run test of the clients.

**Symptom:** Processes published a file by rename while others opened it. `open` succeeded, and `fstat` or
`read` gave `ESTALE`.

**Cause:** The kernel repeats an `open` only once after `ESTALE`, so the second attempt accepts a deleted
file. The mount deleted a replaced file at once unless it was open already.

**Fix:** The lookup of a repeated call holds its file for 5 s against this mount's deletion, or looks the name
up again if that deletion has begun.

**Cost:** The space of such a file returns up to 6 s later. [A later fix](saved-state-outlives-its-call.md) ends the hold with the call.

**Test:** `NamespaceTest.AnOpenThatRacesAReplacementOnItsMountGetsAUsableFile`.
