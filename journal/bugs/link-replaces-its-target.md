# `mv` replaced a file with a symbolic link to it

**Found by:** an independent model-run test of the command-line tools.

**Symptom:** `mv sf:/link sf:/its-target` exited with 0 and destroyed the data.

**Cause:** `rename` allows this, and the command lacked the check that mv(1) makes. `cp -r` lacked it too.

**Fix:** Both refuse a source that resolves to the file that it would replace.

**Cost:** One lookup for each operand, and the source's resolution if the target exists.

**Test:** `FileToolsTest.ASymbolicLinkNeverReplacesItsOwnTarget`.
