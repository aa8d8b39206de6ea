# Replacing a host disk by disk split its failure domain

**Found by** a model-run test of the storage servers.

**Symptom.** A lost host with two disks was rebuilt, and a host with another name took over its server ids one after the other. The cluster regrouped twice, and all servers were `healthy` meanwhile.
The loss of the new host in that time lost an old checkpoint.

**Cause.** The second server was still absent, so it had the old host's name. `NeedsDomainChange` took the differing names for a disk that had moved, and split the domain.
The second disk was then repaired as a domain of its own, on the same host as the first.

**Fix.** A domain splits only between two servers with live disks. A domain that is larger than a host is safe, so the split can wait. Domains still merge without the absent server.

| Other option | Why not |
|---|---|
| Ignore absent servers for merges too | An absent disk that returns beside a moved one would be repaired as a separate domain. |
| Ignore only the absent *other* server | In a second replacement, the acting owner of the absent shard splits the domain itself, since its configured name already differs from the name in force. |

**Cost.** A disk that has really moved stays in its old domain until another server of that domain runs again. A drain of the absent servers ends the need for a split.

**Tests.** `FailureDomainTest.RebuiltHostIsReplacedDiskByDiskWithoutRegrouping` and `DiskThatMovesSplitsItsDomainOnceTheOtherDiskIsBack`.
