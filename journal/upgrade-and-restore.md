# Upgrades, restores and lost etcd members

## Running the manual

The installation guide and the runbooks were extracted from the Markdown files and run on eleven
`systemd-nspawn` containers of a fresh Debian 12 root, joined by a bridge: 0.1.0 installed from its
package, filled through the mount with overwritten and truncated files, upgraded to 0.2.0, and then
taken through every runbook, with a comparison of every byte after each. The three service units
worked unchanged. What the run and the reading found:

| Finding | Fix |
|---|---|
| A capacity of 8 TB on a 250 GB file system passed `doctor` | It compares them |
| The mount did not survive a reboot | `stripeflow-mount@.service` |
| The rolling restart needs `etcdctl`, which the guide did not install | It does |
| A second `make package` left two versions for the guide's `*.deb` | Old packages are removed |
| `find_package(stripeflow 0.1)` would have rejected 0.2.0 | Compatible within a major version |

A full etcd had no way out, because its limit was fixed. With the new `quota` set to 2 MiB, `cp -r`
filled it, the servers lost their leases, and the runbook restored service with every byte intact. The
metadata service reported `healthy` meanwhile, since its reads succeeded; it now reports `etcd-full`.

## Testing an upgrade

Options: a dump of etcd's keys, decoded by a unit test; or the old executable in the test. A dump
would not show that layouts, truncates and parity still mean the same, and the old executable would
have to be built. `UpgradeTest` instead starts the new build on all data directories of a killed
0.1.0 cluster, which compress to 35 KiB. It has a held lock, an orphan and an untrimmed event log.

## Space after a restore

The manual said that the space of files created after a backup "stays in use". Servers could free a
file by themselves when etcd does not know it, but then a restore of the wrong backup would destroy
what the right one could still reach. So it is a command, `reclaim --delete`. It is safe beside
running jobs because a file's record is committed before any client learns its id.

## A member without data

etcd 3.4 refuses to found a cluster with a member that has served before, but it learns that from its
peers, and goes ahead if none answers. After a power loss of all hosts, a member on an empty or
unmounted disk could therefore vote with a lagging one, and drop committed changes.

| Option | Outcome |
|---|---|
| A flag for the first start | Breaks the published installation steps |
| A marker file beside the data | Lost with a reinstalled host |
| **Wait for an answer from every peer** | Chosen. Members without data answer each other, so a new cluster starts once all are up. |

A member on an older copy of its directory cannot be detected this way. The runbook forbids it.
