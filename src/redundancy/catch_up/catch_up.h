#pragma once

#include <map>
#include <set>

#include "protocol/peer_messages.h"
#include "redundancy/catch_up/lost_events.h"
#include "redundancy/failover/shard_directory.h"
#include "redundancy/repair/damage_marker.h"

namespace stripeflow {

// A file of which this server may have lost records.
struct AffectedFile {
  FileId id = 0;
  ServerId coordinator = kNoServer;  // If no peer has told, this server may not be in the set.
  // The first offsets of the fragments that may have lost their parity.
  std::vector<Extent> ranges;
};

// Proves this server's disk current (I11): collects from every peer the descriptors, marks and file
// events that the disk may have lost. A file has caught up once its own server set has been
// scanned.
class CatchUp {
 public:
  // Does nothing without a PendingRepair.
  CatchUp(RedundancyContext& context, DamageMarker& marker);

  bool IsCaughtUp() const { return unscanned_peers_.empty(); }
  bool LacksSpace() const { return context_.loop.Now() < full_disk_expiry_ && !IsCaughtUp(); }
  // After a crash, one reply of each peer shows that no fragment was lost, long before the scans
  // end.
  bool HasOnlyMarksPending() const;
  // kRetryError at `deadline`, and ESTALE for a deleted file.
  Task<Status> WaitUntilCaughtUp(FileId file, TimePoint deadline,
                                 CatchUpScope scope = CatchUpScope::kAll);
  // The same for the file's state and the local `ranges` only. After a failover, which leaves much
  // to scan, these are loaded from the peers at once.
  Task<Status> WaitUntilRangesCaughtUp(FileId file, std::vector<Extent> ranges, TimePoint deadline,
                                       CatchUpScope scope);
  // For calls from peers, which retry.
  Task<Status> WaitBrieflyUntilCaughtUp(FileId file) {
    return WaitUntilCaughtUp(file, context_.loop.Now() + 2s);
  }
  Task<> WaitUntilAllCaughtUp();

  // The files that peers have written recently. Not collected for a stale disk.
  std::vector<AffectedFile> TakeRecentFiles();

 private:
  bool IsCaughtUp(CatchUpScope scope) const;
  Task<Status> WaitUntilScanned(FileId file, TimePoint deadline, CatchUpScope scope);
  Task<Status> WaitWhileScansAdvance(TimePoint deadline, CatchUpScope scope);
  Task<Status> LoadRanges(FileId file, std::vector<Extent> ranges);
  Status MakeWaitError(ServerId peer) const;
  Task<> Run();
  // Has one side fail over if unscanned peers keep their leases but cannot be reached.
  Task<> ReportUnreachablePeers();
  Task<> ScanPeer(ServerId peer);
  Task<> FinishScan(ServerId peer);
  // Asks whether `peer` knows of fragments that this disk may lack.
  Task<Status> CheckFragments(ServerId peer, Duration timeout);
  void FinishCheck(ServerId peer);
  // Advances `cursor`, which is nullopt after the last page.
  Task<Status> ScanPages(ServerId peer, std::optional<ScanCursor>& cursor, Duration timeout);
  // kRetryError if the scan must wait for the peer's disk.
  Result<bool> CheckScanNeeded(ServerId peer);
  // Like ServerInfo::HasAbsentDisk, but also without failover after a restore.
  bool HasAbsentDisk(ServerId peer) const;
  // Whether the peers may describe fragments of this shard that the disk lacks.
  bool NeedsAllDescriptors() const { return has_returned_ || context_.GetRecordLoss(); }
  // Returns `peer` and the servers that are known to have lost records, which may include this one.
  std::vector<ServerId> ListLossyServers(ServerId peer) const;
  void RescanPeers(const std::set<ServerId>& peers);
  void RescanAbsentPeers() { RescanPeers(std::exchange(absent_peers_, {})); }
  // Removes those from `lossy_peers_` that are repaired, while a loss of `peer` would exceed the
  // parity.
  Task<Status> RemoveRepairedPeers(ServerId peer, Duration timeout);
  // Returns whether to add `peer` to `lossy_peers_`. Its scan has reported lost records.
  Task<Result<bool>> RecheckLossyPeers(ServerId peer, Duration timeout);
  // Whether `peer` has lost records, and their repair is unfinished.
  Task<Result<bool>> QueryLostRecords(ServerId peer, Duration timeout);
  Task<Status> AddLossyPeer(ServerId peer, const RecordLoss& loss, Duration timeout);
  Status AddRecentFile(const ScannedFile& scanned);
  bool IsStateApplied(const ScannedFile& scanned) const;
  Task<Status> ApplyFile(const ScannedFile& scanned, bool is_scan);
  Task<Result<bool>> BelongsToServerSet(const ScannedFile& scanned);
  std::optional<ServerId> FindUnscannedPeer(const Layout& layout) const;

  RedundancyContext& context_;
  DamageMarker& marker_;
  // The shard may have had an acting owner, so peers may have fragments that this disk never had.
  const bool has_returned_;
  TimePoint full_disk_expiry_ = TimePoint::min();  // In the future if the last append got ENOSPC.
  std::optional<LostEvents> lost_events_;          // For a stale disk, if etcd was ever restored.
  LossMap lossy_peers_;
  std::set<ServerId> scanned_peers_;  // Their damage marks are stored here.
  std::set<ServerId> absent_peers_;   // Their scans were skipped.
  // Includes this server until the file events are applied, which no file can do without.
  std::multiset<ServerId> unscanned_peers_;  // Once for each unfinished scan.
  // Those that CheckFragments still needs. Unset if only the scans can prove the fragments current.
  std::optional<std::set<ServerId>> unchecked_peers_;
  std::map<FileId, AffectedFile> recent_files_;
  std::set<FileId> excluded_files_;
  // For each recent file, the last reported state that needs no more records. Most peers repeat it.
  std::map<FileId, FileState> applied_states_;
  std::set<FileId> looked_up_files_;         // It stops growing once the peers do the lookups.
  TimePoint progress_time_;                  // Of the start, or of the latest page.
  std::optional<ShardDirectory> directory_;  // For LoadRanges.
  Revision directory_revision_ = 0;          // Of its view.
  Condition peer_scanned_;
  Condition all_scanned_;
  Semaphore check_permits_;
  Semaphore scan_permits_;
  TaskScope tasks_;
};

}  // namespace stripeflow
