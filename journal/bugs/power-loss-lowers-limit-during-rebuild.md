# A power loss during a rebuild lowered the clients' limit

**Found by** other seeds of `RebuildReserveTest.RebuildTakesNoSpaceFromClientsAndResumesAfterAPowerLoss`. Two of about 900 got `ENOSPC`.

**Causes.** A server's limit rises with its copies, and by the part of the reserve that the rebuild does not need because the disk was not full.

1. It saved the size of its copies once a second, which is much of a small disk's rebuild. After a start, it also counted all its bytes as older than the loss, the copies included.
2. The limit then jumped at the end of the rebuild, of which the server learned only with its next heartbeat.

**Fix.** A server also saves that size after each 1/256 of its capacity, and subtracts it from its bytes at a start. While a disk is absent, it refreshes its view before it answers `ENOSPC`.
In 40 simulated power losses, the available space fell by 3 to 7% of the capacity instead of 7 to 15%. The two parts of the first fix were not measured separately.

**Cost.** Up to about 100 small records for each server and rebuild, and one heartbeat for each search of a full disk beside an absent one.
If files are deleted during the rebuild, a restart subtracts their copies too, so the limit can reach its final value earlier.

**Tests.** `RebuildRoomTest.PowerLossDuringARebuildKeepsTheAvailableSpace` and `WriteRightAfterARebuildGetsTheLimitOfTheNewView`.
