# Mapped stores after a truncate became zeros

**Found by** a model-run test with unmodified fsx, in 2 of 27 runs. A file was truncated, extended and filled through a mapping with the bytes that it had before. `msync` succeeded, and up to 256 KiB read as zeros.

**Cause.** The copy of a page outlasts the page. An [update](../pages-updated-in-place.md) compared the file's zeros with the copy from before the truncate, and took them for a write.
Meanwhile the program read the page again and stored to it. The update's thread found each byte equal to the old copy, took it for unchanged, and stored a zero.

**Fix.** A read of a page cancels the changes that were computed from its earlier copy (`PageUpdate`, `specs/page_life_cycle.pml`). The thread asks for each change after it has read the cached bytes.
The read cancels before its reply, so a change that is not cancelled has seen the old page.

| Option | Why it was not built |
|---|---|
| Remove the copies at each truncate | Evictions and the drop for a silent server leave outdated copies too, and the kernel reports no eviction. |
| Let the read wait for the update | The read holds the page's lock, which the update's thread needs. |

**The same kind.** A write-back leaves out the bytes that an update is storing, and the update writes them afterwards from the page. If the page was dropped in between, as while a server is silent,
`msync` gave `EIO`, or lost those stores if the page had been read again. The update now keeps them. This was found by reading, after two runs had shown the `EIO`.

**Cost.** One uncontended mutex for each run of changed bytes.

**Test.** `MappedFileTest.StoresOfTheBytesFromBeforeATruncateAreKept`, `PageUpdateTest` and `MappedModelTest`.
