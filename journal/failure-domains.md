# Failure domains

## Problem

Parity covered one disk, and placement knew nothing of hosts. With several disks on a host, nearly every wide group
had two members there, so losing the host lost every file. Even intact files were marked as damaged, because two
servers with lost records assumed that each had held the other's descriptors.

## Placement

One module, `protocol/placement`, now decides for the client's groups, handoff, size marks, rebuilds and the
reconciler. The client and the reconciler had separate first-fit packers; they share `GroupPacker`.

| Question | Options | Choice |
|---|---|---|
| Where is "one host uses disks" decided? | For the cluster, or for each file | For each file. A second host then changes nothing for the old files, which could not use it anyway. |
| May a delegate share its home's domain? | | Yes. The member is lost once either way, and a full group has no other free domain. |
| Only the neighbors of a slow disk would then be its delegates | Accept a third more load on them, or leave a domain free | From four domains on, groups are one narrower while a server is slow or absent. Estimated for 4 hosts of 4 disks: 80% of the healthy rate against 75%. Not measured. |
| Order of a layout | By id, or by turns among the domains | By turns, so that neighbors in the file can form a group and a reader has all its members. |

## Which names are in force

The first design used each server's current name. It failed on the main case. A dead host's disks are replaced on a
host with another name, one after another. The second replacement joins the first, which looks like a merge of two
domains, ends the protection, and so marks every file as damaged in the middle of the repair.

| Option | Verdict |
|---|---|
| Avoid both the old and the new domain of each server | Conflicts are then not transitive, and with two hosts no holder may be left. |
| Merge the old and the new domain until the repair ends | A small cluster can collapse into one domain. |
| **A configured name, and a name in force that follows only when no disk is lost** | Chosen. A rename that leaves the partition as it is changes nothing. |

The names are separate etcd keys, so 0.2.0's server records need no migration.

## Regrouping

A group that violates I19 simply does not count as protection in a pass, which builds new groups and then frees it.
The model showed what else is needed (`specs/domain_change.pml`): holders refuse records that were placed by older
domains; regrouping waits one lease, so that every holder knows the change; and it counts only for the revision at
which it began. Holders do not know layouts, so they compare a revision and do not check the placement itself.

Size marks are not in groups. Each server copies its own to a server of another domain.

A size query still skips at most one server. Skipping a whole domain would rest on the client's view, which may be
older than a split of that domain. The acting owners answer after one lease.

## Full servers

After doubling a 77% full cluster, every file still used all servers, so the old ones were full at 61% of the total.

| Option | Verdict |
|---|---|
| Weight the servers by free space | A file with 64 stripes has every server or not; and it would cost bandwidth while there is plenty of room. |
| Free space in the cluster view | Every checkpoint would change the view many times for each server, and creates are conditional on it. |
| **A flag in the view, which a nearly full server sets after asking 16 peers** | Chosen. A balanced cluster never changes it. |

`GrowthTest` fills a doubled cluster to 93% without a failed write. One file that is larger than the old servers'
free space still fails if they are in its layout.

A full cluster did change the flag: with about 64 KiB free on two servers and a few records more on the third, the two were
below 60% of the mean. A file created right after a deletion got only the third, and failed with `ENOSPC` at a third of
the capacity (`FullDiskTest`, 3 of 9 runs). The flag now needs a mean free space of 2% of the capacity.
