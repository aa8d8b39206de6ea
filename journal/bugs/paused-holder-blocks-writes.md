# Writes that waited for a paused server blocked writes to others

**Found by** an independent model-run test of the clients.

**Symptom.** With 64 writes waiting for a paused server, writes that had chosen it for their parity timed out.

**Cause.** Data and parity shared the client's staging limit for a server, and the data never released it.

**Fix.** Parity has a limit of its own. It moves to another holder after a timeout, so that limit drains.

**Cost.** A client's staging memory for writes can be up to twice as large.

**Test.** `StagingTest.WritesThatWaitForAPausedHomeBlockNoWriteThatChoosesItAsHolder`
