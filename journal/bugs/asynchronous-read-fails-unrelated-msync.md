# A libaio read made `msync` of an unrelated file fail

**Found by** a model-run test of the clients. With async I/O, a server paused for 1.5 s, and a process with another file mapped made libaio reads into ordinary memory.

**Cause.** The destination of such a read is unknown, and one counter of such reads served all files that had lost pages.

**Fix.** With ptrace access, the read counts only for the files that its process maps. Files whose ids are equal modulo 4,096 share a counter.

**Test.** `AsynchronousReadTest.ItFailsNoMsyncOfAFileThatItsProcessDoesNotMap`.
