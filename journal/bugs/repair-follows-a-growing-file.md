# A repair never ended behind a file that grew faster

**Found by** reading the code.

**Symptom.** A server stayed `rebuilding` for as long as a writer appended.

**Cause.** The passes continued until no server had a further fragment.

**Fix.** After two windows, the driver asks every server for an offset above all its records, and stops there. Writers protect the later fragments themselves.

**Cost.** At least one more request to each server for a file of several windows.

**Test.** `SustainedLoadTest.RepairEndsBehindAFileThatGrowsFaster`
