# A lock relative to `SEEK_END` used an old size

**Found by** an independent model-run test of the mount. It started at 100 after another host had extended the file to 20,000 bytes (5 of 5).

**Cause.** The kernel resolves it with the inflated size, which follows other hosts only with the poll.

**Fix.** The mount queries the size, and moves the range by the difference.

**Test.** `SizeTest.ALockFromTheEndFollowsAnotherMountsExtension`.
