# A server without data exited on a full file system

**Found by** an independent model-run test of the storage servers.

**Symptom.** The first truncate stopped it with "No space left on device".

**Cause.** A store without data wrote to segments that it had not allocated.

**Fix.** Every store allocates its reserve at its start.

**Cost.** An idle server takes five segments: 40 MiB for capacities from 512 MiB to 512 GiB.

**Test.** `SpaceTest.AStoreWithoutDataWritesOnlyToItsAllocatedReserve`
