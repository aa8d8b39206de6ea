# A write-back of the last page zeroed another host's extension

**Found by** a model-run test of the mount, with a fuzzer that truncates and extends mapped files. Neither case needs a fault.

| Symptom | Cause | Fix |
|---|---|---|
| A program faulted in the last page and stored to it, while another host extended the file within that page. The acknowledged bytes became zeros: 2 of 2,762 writes, and 15 of 1,883 with each raise of the inode delayed by 10 ms. | The page got the bytes of a raise that the inode did not have yet. The kernel zeroes those in a write-back, and the zeros then differed from the page's copy, like stores. | A writable page gets no bytes of a coming raise, and its read waits for one that has been started. With the delay, 0 of 1,936 writes were lost. |
| A read-only mapping missed its own host's write if the last `O_RDWR` descriptor closed meanwhile: 27 of 1,613 writes. | The copies ended while the write dropped the pages of the front inode, so its update found no page. | An update that starts without copies drops its pages: 0 of 1,510. That close also keeps a pending extension, which was changed from reading the code. |

**Cost.** Such a page fault waits for one system call of a worker thread, or an update follows it. Not measured.

**Test.** `MappedFileTest.AFaultAndAWriteBackOfTheLastPageKeepAConcurrentExtension` and `AReadOnlyMappingShowsItsHostsWritesWhileTheLastWritableHandleCloses`. Each failed 4 of 4 runs without the fix.
