# `cluster up` refused the value that a fixed setting already had

**Found by** an independent model-run test of the tools. `--chunk-size 64KiB` failed on a cluster with that default.

**Cause.** The value was compared with the empty text of an absent key.

**Fix.** It is compared with the default.

**Test.** `LifecycleTest.UpAcceptsTheDefaultValuesOfFixedSettings`.
