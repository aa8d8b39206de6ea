# Reads failed with EMSGSIZE while a server returned

**Found by** a search for lists that are sent or stored in one piece.

**Symptom.** A file had very many growing truncates, and one of its servers returned on an empty disk. Reads failed until the catch-up ended.

**Cause.** A read during that catch-up loads the state of the file from the peers, and logged all its truncates in one record.

**Fix.** The state is split into records of about 1,024 boundaries.

**Cost.** None.

**Test.** `RebuiltShardTest.FileWithMoreTruncatesThanFitAFrameFailsOverIsRebuiltAndReturns`
