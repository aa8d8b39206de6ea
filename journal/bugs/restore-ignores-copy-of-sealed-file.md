# A restore lost the writes that followed a replacement by less than a second

**Found by** the model that wrote the recovery of copies, and an independent model-run test of the runbooks. That test also lost
an unchanged file, because the drain had reported its old disk as unneeded.

**Cause.** The recovery took a copy only if the servers had deleted its original. That deletion was still only in etcd.

**Fix.** It also takes a complete copy whose original is still sealed by the same migration, and was not truncated. The drain
reports a removal only once the servers have saved it.

**Test.** `LifecycleTest.ACopyIsRecoveredIfTheDeletionOfItsOriginalWasLostWithEtcd`.
