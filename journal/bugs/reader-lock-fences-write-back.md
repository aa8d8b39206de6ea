# A reader's lost lock dropped another process's mapped stores

**Found by:** an independent model-run test of the clients.

**Symptom:** An idle reader held a shared `flock`, as HDF5 does, while its mount was paused past its lease.
The mapped stores of another process were then never written.

**Cause:** Write-back names no process, so any lost lock on the file fenced it.

**Fix:** A shared lock on a read-only descriptor fences no write-back. Any other lost lock still does, since
the stores may be its holder's; `msync` reports that.

**Test:** `LockLeaseTest.TheLostLockOfAReaderSparesTheMappedStoresOfAnotherProcess`.
