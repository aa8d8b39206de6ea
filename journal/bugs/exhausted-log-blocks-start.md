# A server without space in its log could not start behind the event horizon

**Found by** an existing simulation test, after another change had moved its timing.

**Symptom.** A server on a full file system, whose truncates the event log had dropped meanwhile, served nothing until it had space again.

**Cause.** Such a start compares the stored files with the namespace, and that had to log a watermark and index entries.

**Fix.** Without space they go only to the index, like the events themselves, and are logged later in their order. Until then the server reports no
progress in the event log, so a crash repeats the comparison.

**Cost.** Memory for one record for each file that needs one.

**Test.** `ExhaustedLogTest.AServerStartsBehindTheHorizonOfTheEventLog`
