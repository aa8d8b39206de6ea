# Journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses.
Current figures are in [docs/performance.md](../docs/performance.md) and [docs/scale.md](../docs/scale.md).
An entry describes the code of its time, and a later entry may replace its design.

Older entries number the benchmarks: B1 is a checkpoint and restart on 16 disks, B2 the same on 8, B3 one server,
B4 one client, B5 overload, B7 a slow disk, and B8 faults during a checkpoint.

## Protocol and server

- [The flow protocol](flow-protocol.md)
- [Size marks, truncates and what a server may forget](size-marks-and-truncate.md)
- [The size marks of failed writes](size-mark-replication.md)
- [Commit records instead of etcd](commit-records.md)
- [Modification times](write-times.md)
- [Admission and scheduling](admission-and-scheduling.md)
- [The order of waiters](order-of-waiters.md)
- [Timeouts that fire under honest load](timeouts-under-load.md)
- [The handshake against inline data for small writes](inline-writes.md)
- [The parity's handshake](parity-handshake.md)
- [The server's roofline](server-roofline.md)
- [Network threads that own their sockets](network-threads.md)
- [One server with large calls](server-cpu.md)
- [CPU time for each unit at full fan-in](cpu-per-unit.md)
- [The stalls that 16 KiB segments hid](loopback-stalls.md)
- [Ring depth and chunk size](server-tuning.md)
- [Bounds on input without the key](unauthenticated-input.md)

## Store

- [A log against writing in place](log-store.md)
- [The index: RocksDB against LMDB](index-choice.md)
- [A write buffer in front of the index](index-buffer.md)
- [When to commit, and how much](batch-policy.md)
- [Restart reads from a log](read-prefetch.md)
- [One scheduler for each disk](io-scheduler.md)
- [Restarts of thousands of readers from arrays](restart-layout.md)
- [Disk I/O: threads against io_uring](disk-io.md)
- [Steady state: rotation, cleaning and a large index](steady-state.md)
- [A log and an index that do not belong together](mixed-copies.md)

## Redundancy and stragglers

- [Catch-up after a crash or a lost disk](catch-up.md)
- [Restructuring the repair code](structure-0.5.0.md)
- [The independent check of 0.5.0](independent-check-0.5.0.md)
- [Failover: an acting owner without a disk](failover.md)
- [What made calls wait longer than a lease](failover-latency.md)
- [The rate of a rebuild onto the survivors](rebuild-rate.md)
- [Keeping room for the rebuild](rebuild-reserve.md)
- [Repairs that end under load](repair-under-load.md)
- [Consecutive disk losses after a return](consecutive-losses-after-a-return.md)
- [Failure domains](failure-domains.md)
- [A second parity row](second-parity-row.md), [on the servers](two-rows-on-servers.md), and [two absent domains](two-absent-domains.md)
- [A failover in 5 s](short-lease.md)
- [A floor for rebuilds](rebuild-floor.md)
- [Freeing overwritten data under immutable parity](reconciler.md)
- [Overwritten data on full disks](full-disks.md)
- [Rotating checkpoints at 90% full](rotations-at-90-percent.md)
- [Reusing a checkpoint's name](name-reuse.md)
- [Overwriting a checkpoint in place](whole-overwrites.md)
- [Merging narrow groups](merging-narrow-groups.md)
- [What parity costs a client](parity-cost.md)
- [Straggler detection](straggler-detection.md)
- [Handoff and reconstruction](write-handoff.md)

## Clients

- [One client at 3.2 GB/s](client-threads.md)
- [Few ranks, and the start of a job](few-ranks.md)
- [Buffers that change during a call](caller-buffers.md)
- [Small writes of one engine](small-writes.md)
- [Packets and parity of small writes](packets-of-small-writes.md)
- [What a small commit costs](small-commits.md)
- [Client read-ahead](read-ahead.md)
- [Keeping a paused server out of other calls](client-isolation.md)
- [A client's connections on a slow network](connection-timeouts.md)
- [The FUSE mount](mount.md)
- [The size in the kernel's inode](kernel-size.md)
- [Appends by their offset, and the kernel's caches](appends-and-kernel-caches.md)
- [The file offset after an append](append-offsets.md)
- [Size watches: a new mapping after another host's extension](size-watches.md)
- [`close` on Linux 6.1 and 6.12](close-on-old-kernels.md)
- [The mount's tests on Linux 6.1 and 6.12](older-kernels.md)
- [Shared mappings, holes, and older kernels](mappings-and-holes.md)
- [Path calls that race another mount](path-races.md)
- [Shared files and large calls through the mount](shared-file-writes.md)
- [How the preload library takes over data calls](preload-library.md)
- [Staged writes](staged-writes.md)
- [Concurrent libaio and io_uring calls](async-io.md)
- [Why a job was slow](job-summary.md)
- [One engine for each host](host-engine.md)
- [One rank's copies](one-rank-copies.md)
- [Write-behind](write-behind.md)
- [Write-behind for real programs](write-behind-for-real-programs.md)

## Metadata and operation

- [Open files beside a slow etcd](slow-etcd.md)
- [Overloads, and the bounds of repeated work](overload.md)
- [Leases without etcd's leases](metadata-leases.md)
- [4,000 creates at once](metadata-batching.md)
- [Round trips of a metadata call](metadata-round-trips.md)
- [A cache lease for lookups](metadata-cache.md)
- [Creates outside the directory's lock](parallel-creates.md)
- [Listings](listings.md)
- [Size leases and shared rounds for small files](size-leases.md)
- [Latency of names](name-latency.md)
- [What a lookup waits for](metadata-reads.md)
- [Opens of many ranks](open-storms.md)
- [The cost of a create, a rename and an unlink](metadata-changes.md)
- [One call for a path](path-walks.md)
- [The cost of events in large clusters](cost-of-events.md)
- [Placement pools and weights](placement-pools.md)
- [Rebalancing](rebalance.md)
- [What grew over a thousand rotations](flat-year.md)
- [The end of tombstones](tombstones.md)
- [Keeping etcd below its quota](etcd-space.md)
- [Old etcd disks and stale reads](etcd-rollback.md)
- [A stored set of witnesses](etcd-witnesses.md)
- [Which rollbacks no start can notice](rollback-limits.md)
- [Isolating the control plane](control-plane.md)
- [Commands that act on ids, and permissions in the transaction](acting-on-ids.md)
- [Extended attributes and ACLs](extended-attributes.md)
- [Quotas, hard links and load by job](quotas.md)
- [Group quotas](group-quotas.md)
- [Starting a cluster on one host](local-cluster.md)
- [Upgrades, restores and lost etcd members](upgrade-and-restore.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Draining a server](draining.md)
- [Packages for Rocky Linux](portable-packages.md)

## Bugs

[`bugs/`](bugs) has one entry for each bug: who found it, how it showed, its cause, its fix and its test. Two designs
replaced mechanisms that had caused several:

- [How a job is identified](job-identity.md)
- [Which calls the preload library serves](exact-calls.md)

## Checking and measuring

- [Checking the promises in a deterministic simulator](simulation.md)
- [The history checker on real processes](history-checker.md)
- [The checks that were relaxed after a failing run](relaxed-checks.md)
- [The suite under the sanitizers](sanitizers.md)
- [How `stripeflow bench` measures](benchmark-method.md)
- [Baseline](baseline.md)
- [Figures of release 0.2.0](figures-0.2.0.md)
- [Figures of release 0.3.0](figures-0.3.0.md)
- [What the fixes of 0.4.0 cost a checkpoint](costs-0.4.0.md)
- [What the changes of 0.5.0 gained, and the missed targets](figures-0.5.0.md)
- [What the fixes after 0.5.0 cost](costs-after-0.5.0.md)
- [Release 0.5.0 on 107 machines](machines-0.5.0.md)
- [The main job on 107 machines, after 0.5.0](machines-after-0.5.0.md)
- [512 servers on 107 machines, nearly full](machines-nearly-full.md)
- [The last independent check after 0.5.0](independent-check-after-0.5.0.md)
- [Failover and the host engine on 64 machines](machines-0.3.0.md)
- [64 servers and 4,000 processes on separate machines](full-fan-in.md)

## Losses and wrong answers of 0.4.0

- [How `run` learns of a call that no mount serves](calls-on-dead-mounts.md)
- [Fences for mapped stores](fences-for-mapped-stores.md)
- [io_uring offsets that the kernel does not advance](io-uring-offsets.md)
- [Mapped pages are updated in place](pages-updated-in-place.md)
- [`splice` of mapped pages](splice-of-mapped-pages.md)
- [Records that outlast etcd](restore-witnesses.md)
- [Stall detection](stall-detection.md)
- [The wall clock](wall-clock.md)
