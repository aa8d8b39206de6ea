# Three alerts could not fire

**Found by** a model-run test of the operator's tools, which evaluated the rules on the samples of real clusters. The project's test had invented samples.

| Alert | Cause | Fix |
|---|---|---|
| `ProtectionReduced` | An acting owner's heartbeats counted its lost server as live. | `servers_live` counts disks. The rule uses `servers_unprotected`, which shares the checks of `cluster status`, and returns to 0 after the rebuild. Removed servers are no longer counted. |
| `RebuildStalled` | A lost server's rebuild runs in an acting owner, which has no endpoint. A rebuild that waits for room has not begun a file. | The host exports the acting owner's series, and the rule also looks at the remaining bytes. `DataLost` had the same gap. |
| `EtcdNearlyFull` | It needed 70% of the quota, and creates fail at 50%. | It fires at 40%, before the users' shares apply. |

**Tests.** `ProtectionMetricsTest` and `RebuildMetricsTest`. `make test-monitoring` now fills a real cluster, kills a server and fills etcd, and waits for each alert.
`DataLost`, `ChecksumErrors`, `ServerSlow` and `EtcdSlow` are still tested with invented samples only.
