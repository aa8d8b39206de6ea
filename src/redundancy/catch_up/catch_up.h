#pragma once

#include <set>

#include "protocol/peer_messages.h"
#include "redundancy/catch_up/late_scan.h"
#include "redundancy/catch_up/lost_events.h"
#include "redundancy/catch_up/peer_losses.h"
#include "redundancy/catch_up/scan_applier.h"
#include "redundancy/failover/shard_directory.h"
#include "redundancy/repair/damage_marker.h"

namespace stripeflow {

// Proves this server's disk current (I11): collects from every peer the descriptors, marks and file
// events that the disk may have lost. A file has caught up once its own server set has been
// scanned.
class CatchUp {
 public:
  // Does nothing without a PendingRepair.
  CatchUp(RedundancyContext& context, DamageMarker& marker, LateScan& late_scan);

  bool IsCaughtUp() const { return unscanned_peers_.empty(); }
  bool LacksSpace() const { return applier_.IsDiskFull() && !IsCaughtUp(); }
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
  std::vector<AffectedFile> TakeRecentFiles() { return applier_.TakeRecentFiles(); }

 private:
  bool IsCaughtUp(CatchUpScope scope) const;
  Task<Status> WaitUntilScanned(FileId file, TimePoint deadline, CatchUpScope scope);
  Task<Status> WaitWhileScansAdvance(TimePoint deadline, CatchUpScope scope);
  Task<Status> LoadRanges(FileId file, std::vector<Extent> ranges);
  Status MakeWaitError(ServerId peer) const;
  bool MayShareFile(ServerId peer) const;
  Task<> Run();
  // Calls ReportUnreachablePeers while the scans make no progress.
  Task<> ReportStalls();
  Task<> ScanPeer(ServerId peer);
  Task<> FinishScan(ServerId peer);
  // Asks whether `peer` knows of fragments that this disk may lack.
  Task<Status> CheckFragments(ServerId peer, Duration timeout);
  void FinishCheck(ServerId peer);
  // Advances `cursor`, which is nullopt after the last page.
  Task<Status> ScanPages(ServerId peer, std::optional<ScanCursor>& cursor, Duration timeout);
  void RescanPeers(const std::set<ServerId>& peers);
  std::optional<ServerId> FindUnscannedPeer(const Layout& layout) const;

  RedundancyContext& context_;
  DamageMarker& marker_;
  LateScan& late_scan_;
  // The shard may have had an acting owner, so peers may have fragments that this disk never had.
  const bool has_returned_;
  PeerLosses losses_;
  ScanApplier applier_;
  std::optional<LostEvents> lost_events_;  // For a stale disk, if etcd was ever restored.
  std::set<ServerId> scanned_peers_;       // Their damage marks are stored here.
  // Includes this server until the file events are applied, which no file can do without.
  std::multiset<ServerId> unscanned_peers_;  // Once for each unfinished scan.
  // Those that CheckFragments still needs. Unset if only the scans can prove the fragments current.
  std::optional<std::set<ServerId>> unchecked_peers_;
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
