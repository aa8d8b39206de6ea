# `cp -r` cleared the set-group-ID bit that its directories inherit

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** Files that were later created in a copied directory got their creator's group instead of the
project's.

**Cause:** The command set each directory's final mode from its source alone.

**Fix:** It keeps that bit of the target directory, as cp(1) does.

**Test:** `FileToolsTest.ACopiedDirectoryKeepsTheSetGroupIdBitThatItInherits`.
