# Dropped shared buffers stayed resident

**Found by** an independent model-run test of the clients.

**Symptom.** 128 MiB stayed in use with a limit of 64 MiB.

**Cause.** The mount only unmapped a buffer, and an idle process kept its mapping.

**Fix.** The mount frees the pages, unless a flag in the buffer shows that the process is using it. The process then unmaps
it at the end of that call.

**Cost.** None.

**Test.** `SharedBufferTableTest.TheDataOfADroppedBufferIsFreedUnlessItsProcessUsesIt`
