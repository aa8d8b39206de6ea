# A write that failed during a failover left mappings outdated

**Found by** a model-run test that recorded the clients' calls. `pread` returned the write's bytes, a mapping of the same descriptor kept the old ones, and each `msync` of that page gave `EIO`.

**Cause.** The write had stored its data at a delegate, but had not sent the location, which causes the page notice. When a listing found the copy, the acting owner only ended the read leases.
`msync` compared the page with the file, and failed without updating it.

**Fix.** The acting owner, and the scan of a server that has returned, send page notices for each copy that they find. A failed comparison updates the pages.

The notice alone would have turned that `EIO` into a silent loss, since its update [replaces stores of a byte's old value](late-write-replaces-mapped-stores.md). So the top bit of its id marks it,
and the mount reports `EIO` once if it changes a dirty page. Release 0.5.0 only echoes the id, so the format is unchanged.

A returning server sends such notices for the successful writes of its absence too. The first version therefore gave `EIO` on four pages in 400 s of recorded load, three of them without a failed write.
It now ignores changes that another notice explains, and pages that have been read since.
A listing also finds the copies of writes in progress, so the notice waits for 2 to 3 s, and lets theirs come first. The mapping lags a read for that long.

**Open.** The comparison in `msync` still gives a false `EIO` if two hosts store to one page while a server returns: five times in four runs of four restarts, against six times with 0.5.0.
The likely cause is a write that reaches the new process before the mount's watch, and so causes no notice. The mount cannot tell it from a failed write on the returned disk. Ignoring the difference would make that loss silent.
The server could instead delay writes until the watches have returned. That was not tried. A recorded load showed the error on four pages in 330 s, two of them during a truncate.

**The same kind.** The client of a truncate sends its notices, so one that failed after the commit left mappings with the removed bytes if the file grew again before the mount's next poll. This was found by reading.
A server now sends them itself if no announcement follows the truncate within 1 to 2 s.

**Cost.** A mount writes the pages of such a notice back at once.

**Test.** `LateCopyTest.AMappingShowsTheCopyAfterAListing` and `SizeWatchTest.APageWatcherLearnsOfATruncateThatItsClientDoesNotAnnounce`.
