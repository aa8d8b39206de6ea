# Restructuring the repair code

## Problem

A review found that 34 components shared the mutable flags of `RedundancyContext`, that `CatchUp` mixed four cases in 563 lines, that the data path found the acting owner's store with `dynamic_cast`,
and that "restore" and "position" each had two meanings.

## What changed

| Before | After |
|---|---|
| Five public flags for the repair | `RepairState`, with a phase and named transitions |
| `CatchUp` | `CatchUp` waits and scans, `PeerLosses` decides which scans may be skipped, and `ScanApplier` stores the results. |
| `dynamic_cast<ActingStore*>` | A callback in `StorageServer::Host` |
| Fragments were "restored" | They are repaired. Only etcd is restored. |
| etcd had a "position" | It has a progress. Its files on disk keep their name. |

The simulator is deterministic, so it can show that behavior is unchanged: 60 seeds replayed to the same logs before and after.

## What was not done

| Proposal | Reason |
|---|---|
| Split `CatchUp` by case: crash, stale disk, return, restore | The cases combine, as when a returned disk follows a restore, and a crash becomes a loss in mid-scan. The split by job needs no class for each combination. |
| An interface of its own for the diskless store | Not attempted. Every flow takes a `Store`, and `ActingStore` still has empty implementations of the methods for disks. |
| Merge the four copiers of size marks | Not attempted. One runs in the client, and the others differ in when they run and whom they choose. |
| Enums for the lifecycle in `ServerInfo` and `ShardState` | Not attempted. They are part of the wire and etcd formats, and the change came too late for an independent test. |
