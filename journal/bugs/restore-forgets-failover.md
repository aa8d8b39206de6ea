# A restore of etcd forgot a failover

**Found by** an independent model-run test of the operator's runbooks. A file was overwritten while a server was absent. After the
restore, 8 of 32 stripe units had the old bytes, with all servers `healthy`.

**Cause.** Only etcd knew of the failover, so the server caught up as after a crash, and did not list the delegates' copies.

**Fix.** After a [restore](../../docs/internals/restore.md), every disk catches up as after a failover, whatever the snapshots say, since
they may lack the last second.

**Cost.** After a restore, each server scans all records of its peers, scrubs its disk and has every file reconciled. It serves
meanwhile.

**Test.** `RestoreTest.WritesOfAFailoverSurvive`.
