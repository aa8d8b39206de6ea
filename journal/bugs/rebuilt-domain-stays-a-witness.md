# A tolerated loss stopped all changes of names

**Found by** two model-run tests of the storage core.

**Symptom.** With one of three domains rebuilt, one more dead disk stopped creates, truncates and unlinks. An empty disk and a restart of the metadata service stopped all opens, and that disk's repair.
With `parity2` on four domains, so did the loss of two. The status said `protected`, and listed no problem.

**Cause.** The [witnesses](../etcd-witnesses.md) gave a rebuilt domain as many members as the others, so one more lost disk left no majority. The confirmation counted it together with the empty disk, whose repair needs the confirmation. Four domains had 2, 2, 2 and 1 members, so two were a majority.
And a domain of one server limited the other of two domains to one member, whose loss left no majority.

**Fix.** A rebuilt third domain keeps one member, for which the confirmation does not wait beside empty disks. Where parity covers the loss of half of the domains, all get equal shares, and a domain's only server counts twice. The record's format is unchanged.
`cluster status` and `doctor` name the witnesses that calls wait for, and the status says so if a tolerated loss leaves too few domains for writes. `specs/witness_set.pml` has the double vote, and these faults as weakened variants.

**What failed.** The first fix dropped the rebuilt domain A from the set. After the loss of B, the return of A then resumed no changes, which an independent model-run test showed.

**What no design avoids.** If A can acknowledge a change together with B, then C alone cannot confirm etcd. So while A is rebuilt and B is down, a restart of the services or an election stops lookups too,
until A or B starts, on empty disks if need be. With two domains, changes also wait if all witnesses of one die at once.

**Cost.** The loss of a change goes unnoticed if etcd returns to a time when A was rebuilt, the disks of B are emptied, and A, which had returned, is absent.
While services of this and the previous release run together in such a cluster, they keep replacing each other's set. That adds writes to etcd, and delays no call.

**Tests.** `WitnessSetTest.TwoDomainsBesideARebuiltOneTolerateTheLossOfAnyServer`, `WithTwoParitiesNoTwoOfFourDomainsAreAMajority`, and `WitnessQuorumTest.TheServiceNamesTheWitnessesThatItWaitsFor`.
