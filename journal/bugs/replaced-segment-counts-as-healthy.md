# A server with a zeroed segment was `healthy`

**Found by** reading the code, and then shown on real processes.

**Symptom.** A segment in the middle of a stopped server's log was zeroed. After one more lost disk, reads gave `EIO`.

**Cause.** A start verifies a bounded number of segments.

**Fix.** After its start, a server reads the first header of every segment in use, scrubs the affected files, and is
`rebuilding` meanwhile. Doing that before it serves would outlast the lease on large disks. Damage that spares a
segment's first header still needs a `scrub`.

**Cost.** One read for each segment after each start: up to 65,536, or about three minutes until `healthy` at 400 IOPS.

**Test.** `LostDiskTest.AZeroedSegmentIsRestoredBeforeItsServerIsHealthy`
