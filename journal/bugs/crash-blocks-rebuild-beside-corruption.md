# The crash of a survivor blocked a rebuild beside corrupt data

**Found by** an independent model-run test of the core.

**Symptom.** Neither the rebuild nor the survivor's repair ended.

**Cause.** The rebuild skipped a fragment only while no other server was repairing, and that repair waited for the same fragment.

**Fix.** Only a server that has lost records makes the rebuild wait.

**Cost.** None.

**Test.** `LatentCorruptionTest.RebuildEndsAfterACrashOfASurvivor`
