# `copy_file_range` to an `O_SYNC` descriptor was buffered

**Found by** an independent model-run test of the mount.

**Symptom.** With write-behind, the copy returned before its bytes were durable.

**Cause.** The request of a copy has no descriptor flags.

**Fix.** A copy is never buffered. The flags from `open` would miss an `O_DIRECT` from `fcntl`.

**Cost.** Each small copy is a durable write.

**Test.** `WriterExitTest.ACopyToASynchronousDescriptorIsDurableWhenItReturns`
