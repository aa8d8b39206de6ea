# A drain reverted a refused write that reads had returned

**Found by** an independent model-run test of the drain. A write to a sealed file got `EROFS`, reads returned its bytes, and after
the replacement the old bytes were back.

**Cause.** The server appended the record first, and learnt of the seal from its commit.

**Fix.** A server refuses the records of clients from before it logs a seal. A restarted server does not know its seals in
advance, so the replacement now requires the incarnations that have sealed the file. That replaces the check of rebuilt shards.

**Cost.** If a server of the file restarts during the copy, the copy is repeated.

**Test.** `DrainSafetyTest.ARefusedWriteReadsTheSameBeforeAndAfterTheReplacement`.
