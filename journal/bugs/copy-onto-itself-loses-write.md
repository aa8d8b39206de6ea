# A copy of a file onto itself lost a concurrent write

**Found by** an independent model-run test of the operator's tools, within 25 rounds. The manual gives that command to protect a file from a single host.

**Cause.** `cp` checked that the source was unchanged, and renamed the copy over it some round trips later. It ignored locks.

**Fix.** Such a file is sealed and replaced as in a [drain](../../docs/internals/drain.md#copying-a-file), so a concurrent write fails instead.
`--salvage` and mounts' paths [followed later](copy-onto-itself-through-mount.md).

An independent model-run test of that fix found two refusals. A tree with two names of one file failed at the second, whose file was already replaced; each file
is now rewritten once. A sparse file needed free space for its holes, in a drain too; the check now uses the servers' bound of its data.

**Cost.** Such files are copied one at a time, and not while they are locked or one of their servers is down.

**Test.** `FileToolsTest.ACopyOntoItselfLosesNoAcknowledgedWrite` and `ATreeThatIsCopiedOntoItselfGetsNewLayouts`, `TheHolesOfAFileThatIsCopiedOntoItselfNeedNoSpace`, and `SelfCopyTest`.
