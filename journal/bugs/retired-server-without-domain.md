# Failure domains never took effect if a server was lost across the upgrade from 0.2.0

**Found by** an independent model-run test of the operator's runbooks. After its drain, `is_protected` stayed false.

**Cause.** Domains took effect only once every shard had a domain name, and a retired one cannot register.

**Fix.** A retired shard needs no name, and reports its regrouping without one.

**Test.** `FailureDomainTest.DomainsTakeEffectOnceAServerWithoutOneIsRetired`.
