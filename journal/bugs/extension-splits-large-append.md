# A write past the end split a large append

**Found by** an independent model-run test of the mount.

**Cause.** Each request of the call went to the current end of the file, which a plain write moves without the append lock.

**Fix.** A later request follows the previous one. If that range has data, the call returns a short count. If the
size of the call is unknown (control blocks of libaio with different sizes, io_uring, no ptrace access), a request continues its thread's previous one if that
had at least 256 bytes, ended at its kernel offset, and no barrier came between them. A new call can match too. It then precedes only extensions that have not returned, since those would have changed its offset.

The first version also required a full request, and an inode that is not inflated. So calls with over 256 small buffers, and libaio batches with `RWF_APPEND`, were still split.
No extension waits for an inflated inode, so the mount now adds one step to the inflation during such a call, which gives the next call another offset.

| Other option for an inflated inode | Why it was not built |
|---|---|
| Raise the size for each extension of another host | The writes of a shared checkpoint would wait for all its hosts. |
| Treat a batch as one call with the sum of its sizes | A block that fails without a request leaves a remainder, which the next batch would continue. |

**Cost**, counted: two notifications to the kernel for each such call on an inflated inode, and no round trip. A new call that is taken for a continuation gets `ESTALE` if another host
writes into its range at that moment. Once the 256 steps are used up, any concurrent extension has that effect or shortens the call, until the inode is deflated.

**Test.** `LargeAppendTest.IsNotSplitByAWritePastItsEnd`, `UnannouncedLargeAppendTest.IsNotSplitInALibaioBatchAndPrecedesNoEarlierWrite` and
`UntracedAppendTest.ACallWithManyBuffersIsNotSplitByAWritePastItsEnd`.
