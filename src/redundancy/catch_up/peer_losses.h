#pragma once

#include <functional>
#include <set>

#include "redundancy/catch_up/server_set_survey.h"
#include "redundancy/context.h"
#include "redundancy/repair/damage_marker.h"

namespace stripeflow {

// Tracks the peers that are absent or have lost records during a CatchUp, and decides whose scans
// it may skip.
class PeerLosses {
 public:
  using RescanFunction = std::function<void(const std::set<ServerId>&)>;

  // `has_returned` is as in CatchUp. `rescan_peers` gets skipped peers once a further loss needs
  // their scans.
  PeerLosses(RedundancyContext& context, bool has_returned, RescanFunction rescan_peers)
      : context_(context),
        has_returned_(has_returned),
        rescan_peers_(std::move(rescan_peers)),
        survey_(context) {}

  const LossMap& lossy_peers() const { return lossy_peers_; }
  // kRetryError if the scan must wait for the peer's disk.
  Task<Result<bool>> CheckScanNeeded(ServerId peer);
  // Like ServerInfo::HasAbsentDisk, but also without failover after a restore.
  bool HasAbsentDisk(ServerId peer) const;
  Task<Status> AddLossyPeer(ServerId peer, const RecordLoss& loss, Duration timeout);
  // Removes those from `lossy_peers_` that are repaired, while a loss of `peer` would exceed the
  // parity.
  Task<Status> RemoveRepairedPeers(ServerId peer, Duration timeout);
  void RescanAbsentPeers() { rescan_peers_(std::exchange(absent_peers_, {})); }

 private:
  // CheckScanNeeded with what `survey_` knows already.
  Result<bool> DecideScan(ServerId peer);
  // Whether the peers may describe fragments of this shard that the disk lacks.
  bool NeedsAllDescriptors() const { return has_returned_ || context_.GetRecordLoss(); }
  // Returns `peer` and the servers that are known to have lost records, which may include this one.
  std::vector<ServerId> ListLossyServers(ServerId peer) const;
  // Returns whether to add `peer` to `lossy_peers_`. Its scan has reported lost records.
  Task<Result<bool>> RecheckLossyPeers(ServerId peer, Duration timeout);
  // Whether `peer` has lost records, and their repair is unfinished.
  Task<Result<bool>> QueryLostRecords(ServerId peer, Duration timeout);

  RedundancyContext& context_;
  const bool has_returned_;
  RescanFunction rescan_peers_;
  ServerSetSurvey survey_;
  LossMap lossy_peers_;
  std::set<ServerId> absent_peers_;  // Their scans were skipped.
};

}  // namespace stripeflow
