# Without ptrace access, `>>` failed with `ESTALE`

**Found by** an independent model-run test of the mount. 123 of 715 appends failed while another process opened and closed the file.

**Cause.** `open` ended the inflation before its handle counted, so another handle's release allowed the inflation again.

**Fix.** The handle is added first.

**Test.** `StreamAppendTest.AnnouncedAppendsSucceedWhileAnotherThreadOpensAndClosesTheFile`.
