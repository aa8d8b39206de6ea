# `run` exited with 0 after a failed `lseek`, `open` or `rename`

**Found by** an independent model-run test of the clients, for `lseek` and for a `truncate` whose size query failed. A program that ignores that error writes at its previous offset.

**Cause.** The mount reported only the calls that transfer data or change the size, and lost locks.

**Fix.** It also reports a failed `lseek`, a lock call that times out or exceeds the limit, and every call on names or attributes that fails with
`EIO`, `ENOSPC`, `EDQUOT` or `EINTR`. Their other errors, such as `ENOENT`, are answers that correct programs expect.

**Cost.** A job that handles such an error now exits with 74 too, as it does after a failed read. So does one whose lookup timed out
and then succeeded in the kernel's second attempt.

**Test.** `JobTest.ACallThatFailsForALostServerFailsTheJob`, `ACallThatFailsForALostMetadataServiceFailsTheJob` and `AnErrorThatDescribesTheFilesDoesNotFailTheJob`.
