# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses.
Current figures are in [docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md).

## Protocol and server

- [The flow protocol](flow-protocol.md)
- [Size marks, truncates and what a server may forget](size-marks-and-truncate.md)
- [Admission and scheduling](admission-and-scheduling.md)
- [Timeouts that fire under honest load](timeouts-under-load.md)
- [The handshake against inline data for small writes](inline-writes.md)
- [The server's roofline](server-roofline.md)
- [Network threads that own their sockets](network-threads.md)
- [One server with large calls](server-cpu.md)
- [The stalls that 16 KiB segments hid](loopback-stalls.md)
- [Ring depth and chunk size](server-tuning.md)

## Store

- [A log against writing in place](log-store.md)
- [The index: RocksDB against LMDB](index-choice.md)
- [When to commit, and how much](batch-policy.md)
- [Restart reads from a log](read-prefetch.md)
- [Disk I/O: threads against io_uring](disk-io.md)
- [Steady state: rotation, cleaning and a large index](steady-state.md)

## Redundancy and stragglers

- [Catch-up after a crash or a lost disk](catch-up.md)
- [Freeing overwritten data under immutable parity](reconciler.md)
- [Overwritten data on full disks](full-disks.md)
- [What parity costs a client](parity-cost.md)
- [Straggler detection](straggler-detection.md)
- [Handoff and reconstruction](write-handoff.md)

## Clients

- [One client at 3.2 GB/s](client-threads.md)
- [Few ranks, and the start of a job](few-ranks.md)
- [Keeping a paused server out of other calls](client-isolation.md)
- [A client's connections on a slow network](connection-timeouts.md)
- [The FUSE mount](mount.md)
- [The size in the kernel's inode](kernel-size.md)
- [Shared files and large calls through the mount](shared-file-writes.md)
- [How the preload library takes over data calls](preload-library.md)
- [Write-behind](write-behind.md)

## Metadata and operation

- [Leases without etcd's leases](metadata-leases.md)
- [4,000 creates at once](metadata-batching.md)
- [Round trips of a metadata call](metadata-round-trips.md)
- [Starting a cluster on one host](local-cluster.md)
- [Upgrades, restores and lost etcd members](upgrade-and-restore.md)
- [Draining a server](draining.md)

## Checking and measuring

- [Checking the promises in a deterministic simulator](simulation.md)
- [The history checker on real processes](history-checker.md)
- [How `stripeflow bench` measures](benchmark-method.md)
- [Baseline](baseline.md)
- [64 servers and 4,000 processes on separate machines](full-fan-in.md)
