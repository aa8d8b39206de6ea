# Truncates that cut data saturated the servers

**Found by** a model-run test of the clients. A process wrote 8 KiB and cut the last 4 KiB off, 900 times.

**Symptom.** Each step cost four servers 8 ms of CPU time at first, and 200 ms after 750. Writes to other files became 8 to 12 times slower.

**Cause.** A file [keeps such truncates](growing-truncates-have-no-bound.md). After each new one, a home listed a page of fragments for every kept truncate, to decide whether a purge is worthwhile. Each listing also decoded all of them.

**Fix.** Truncates with nearby sizes share one listing (`PurgeEstimator`). The decisions are the same.
In one run on a loaded host, a step cost 3 ms at first and 10 ms after 750.

**Not built.** Examining only the new truncates would need state for each file, and would never repeat a purge that an absent disk has prevented.

**What remains.** The cost of a call still grows linearly with the kept truncates, and their limit still gives `ENOSPC`.

**Tests.** `TruncateListTest.KeptTruncatesAddNoQueriesToALaterOne` counts the simulator's steps. `PurgeEstimatorTest` compares the decisions.
