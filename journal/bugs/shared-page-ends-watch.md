# Write-back of one page by two hosts ended their page watches

**Found by** an independent model-run test of the mount. 17 of 20 later loads of other pages had old bytes.

**Cause.** Each write-back waited for the other host to drop the page, which waited for that host's write-back. After 1 s the server took both for silent.

**Fix.** A write-back [no longer waits](write-back-keeps-stale-pages.md) for other hosts while its mount has a notice to answer. A server keeps a watch that was renewed during its wait.

**Test.** `MappedFileTest.OtherPagesStayCurrentAfterTwoMountsHaveWrittenBackOnePage`.
