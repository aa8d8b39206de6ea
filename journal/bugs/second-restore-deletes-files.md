# A second restore deleted files that parity covered

**Found by** independent model-run tests of the restore runbook. After the restore of an older backup, two disks were replaced in turn.
A newer backup then gave `ESTALE` for all of its newer files on the second disk, also for those that had never used the first.

**Cause.** The first fix of [the zeros after a second restore](second-restore-returns-holes.md) let a server's watermark pass all kept
files once two domains had lost records. Without layouts it could not tell which files had lost both, and the other servers took the
missing entries for deletions.

**Fix.** That rule is removed. No watermark passes a kept file before `reclaim --delete`, and the second restore, which has the layouts,
decides what each file has lost.

**Test.** `SecondRestoreTest.AFileWithOneOfTwoReplacedDisksIsRepaired` and `ALossBeyondParityDamagesOnlyItsOwnBytesOfTheNewerFile`.
