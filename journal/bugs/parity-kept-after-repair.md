# Parity that a repair had to keep was never freed

**Found by** reading the code, and shown in the simulator.

**Symptom.** A group that violated the placement by domains stayed on its holder, beside its replacement.

**Cause.** A pass keeps a young fragment's last final group, and reports that it must be repeated. A repair ignored the report.

**Fix.** A repair's pass reports only such groups, not the writes in flight, and the repair then queues a reconciliation of the file.

**Cost.** Further passes over such a file.

**Test.** `RepairReclamationTest.AGroupThatARepairMustKeepIsFreedLater`
