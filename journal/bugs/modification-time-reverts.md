# An idle file's modification time returned to an earlier value

**Found by** an independent model-run test of the mount. After `utimensat` to 5 s ahead and a write, `stat` showed the write's time, and some seconds later the set one.

**Cause.** A write replaced a later time only while that was in the future at the time of the `stat`.

**Fix.** A write always replaces a time that was set before it. A truncate clears the record of that setting.

**Test.** `KernelCacheTest.AWriteReplacesAModificationTimeThatWasSetSlightlyAhead`.
