# A restore counted the servers without a domain name as one domain

**Found by** a random run, in which a server stayed drained after its drain had been cancelled.

**Symptom.** A restore of etcd undid a change of the membership that two servers had saved, if both were absent and the cluster was adopting failure domains.

**Cause.** The cluster view treats each disk as a domain until every server has a name, so the two servers counted as two witnesses.
The restore grouped servers by name, and took the two empty names for the one domain that may be missing.

**Fix.** The restore follows the view's rule. While a server has no name, it therefore waits for all disks but one.

**Test.** `RestoreTest.ServersWithoutDomainNamesDoNotFormOneMissingDomain`.
