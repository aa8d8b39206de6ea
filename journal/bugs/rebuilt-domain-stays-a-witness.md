# A tolerated loss stopped all changes of names

**Found by** two model-run tests of the storage core.

**Symptom.** With one of three domains rebuilt, one more dead disk stopped creates, truncates and unlinks. An empty disk and a restart of the metadata service stopped all opens, and that disk's repair.
With `parity2` on four domains, so did the loss of two. The status said `protected`, and listed no problem.

**Cause.** The [witnesses](../etcd-witnesses.md) kept three domains even if one was rebuilt, so the next loss was their second. Four domains had 2, 2, 2 and 1 members, so two were a majority.
And a domain of one server limited the other of two domains to one member, whose loss left no majority.

**Fix.** A rebuilt domain leaves the set. Where parity covers the loss of half of the domains, all get equal shares, and a domain's only server counts twice. The record's format is unchanged.
`cluster status` and `doctor` name the witnesses that calls wait for, and the status says so if a tolerated loss leaves too few domains for writes. `specs/witness_set.pml` has the double vote, and both faults as weakened variants.

**What no design avoids.** If the rebuilt domain A could acknowledge a change together with B, then C alone could not confirm etcd after the loss of B. So after the rebuild of A and the loss of a whole further domain,
the return of A alone does not resume changes: the lost servers must start, on empty disks if need be. With two domains, so must the witnesses of one if all of them die at once.

**Cost.** While services of this and the previous release run together in such a cluster, they keep replacing each other's set. That adds writes to etcd, and delays no call.

**Tests.** `WitnessSetTest.TwoDomainsBesideARebuiltOneTolerateTheLossOfAnyServer`, `WithTwoParitiesNoTwoOfFourDomainsAreAMajority`, and `WitnessQuorumTest.TheServiceNamesTheWitnessesThatItWaitsFor`.
