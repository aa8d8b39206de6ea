# A host's rename split its disks into two failure domains

**Found by** an independent model-run test of operations.

**Symptom.** `s0` became `s0.example.org`, and one of its two servers restarted. The cluster regrouped for four domains instead of three, and reported `is_protected`.
After the host's loss, nothing failed over. Hosts that were all named `localhost` were reported as protected too.

**Cause.** A server read the host name only at its start, and different names counted as different hosts.

| Option | Why not |
|---|---|
| `cluster init` writes `failure_domain` | Existing clusters lack it. The runbooks copy a server's file to another host, which would then carry the wrong name silently. |
| The domain is the advertised IP address | It splits a host whose servers use different interfaces, and addresses are reused. |
| The domain is the boot id | Virtual machines that were cloned from a memory snapshot can share it. |
| Running servers report the name in their heartbeats | One in a UTS namespace of its own never sees the new name. |

**Fix.** A registration with a new host name renames every server that has the old name and the same boot id. A new server whose host name is unknown joins the live servers
that have one of its host's IP addresses. If all servers have one name but several IP addresses, with two disks at one of them, `is_protected` is false.

**Cost.** Counted: two etcd reads for each server of the host, once for each rename.

**Tests.** `FailureDomainTest.ARenamedHostStaysOneDomain`, `ProtectionTest.HostsWithOneNameAndSeveralDisksAreExposed`.
