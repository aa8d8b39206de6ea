# One file from the time of a single host took host protection from all others

**Found by** an independent model-run test of failover.

**Symptom.** Two hosts were added to a cluster that had one empty file. The loss of one host then cost a new file 8 of
24 stripe units.

**Cause.** Regrouping was not reported while any file lay within one domain, so all servers treated each disk as a
domain.

**Fix.** Servers report the regrouping, and separately whether they have such a file. Damage marks, listings and
revocations decide for each file whether a loss is covered. `is_protected` stays false while such a file exists.

**Cost.** A new key in etcd for each server with such a file. A repair of one of them waits for absent disks of its own
domain.

**Test.** `DamageMarkTest.LostDomainDamagesOnlyTheFilesThatLieWithinIt`
