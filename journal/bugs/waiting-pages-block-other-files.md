# Page reads that waited for one server blocked other files

**Found by** an independent model-run test of the mount. With 256 waiting requests, all page faults and releases waited. With 64 such files on one event loop, appends did.

**Cause.** The kernel's limit of background requests and the mount's limit of worker threads were shared by all files.

**Fix.** The mount asks for the largest limit of requests, which the kernel lowers for other users than root. It limits the threads for each file.

**Test.** `NarrowFileMappingTest.HundredsOfWaitingPageReadsDelayNoOtherFile`.
