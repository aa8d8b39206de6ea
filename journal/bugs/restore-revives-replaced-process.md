# A restore let a replaced process serve again

**Found by:** the random simulation, in 2 of 9,600 seeds, and an independent model-run review of the change to
that test.

**Symptom:** etcd was restored just after a replacement had registered. The replacement exited, and the old
process, which still ran, served again. No acknowledged write was lost in these runs.

**Cause:** A replacement saves a snapshot only before it serves, so none had its disk id yet.

**Fix:** A report to a restore names the disk's last registration, which overrides an older snapshot. A
replacement that may be absent at the restore is known to others: heartbeats publish the view that a server has
saved, and a stale disk serves only once enough servers have saved its registration. That also covers a
disk that returns after a rebuild. `server drain` waits in the same way, so a restore no longer undoes it or
its cancellation. The random restore again includes these windows.

**Cost:** Those starts and commands take up to two heartbeats longer.

**Test:** `RestoreTest.AReplacedProcessDoesNotReturnOnceItsReplacementHasRegistered`, `...HasServed`, and
`ADrainThatWasCancelledSinceTheBackupStaysCancelled`.
