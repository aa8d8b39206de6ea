# A restore undid the cancellation of a drain

**Found by** the simulator, in seed 10 of the restore focus.

**Symptom.** A drain was cancelled while no server had a lease. After a restore of a backup from during the drain, the server stayed idle.

**Cause.** The command waits until enough servers have saved the new membership. It counted only live servers, so with none it returned at once.

**Fix.** A cancellation also waits for servers that are down. A drain and a removal do not, because they must work for a lost server.

**Cost.** `server drain --cancel` fails with a timeout unless two domains are up; without parity, most domains. The cancellation
itself is in etcd by then. The first version waited before it removed the drain's copies, as an independent model-run test found; see
`LifecycleTest.ACancelledDrainRemovesItsCopiesBeforeItWaitsForAStoppedServer`.

**Test.** `RestoreTest.ACancellationOfADrainWaitsForServersThatAreDown`.
