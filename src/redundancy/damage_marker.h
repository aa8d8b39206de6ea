#pragma once

#include <set>

#include "protocol/peer_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Records that more was lost than parity covers, so that reads fail instead of returning a hole or
// an older value.
class DamageMarker {
 public:
  explicit DamageMarker(RedundancyContext& context);

  // Notes that `peer` has lost records, and that their repair is unfinished.
  void AddLossyPeer(ServerId peer) { unmarked_peers_.insert(peer); }
  // If this server has lost records too, marks the files that it shares with those peers, and all
  // its files in a cluster without parity. Needs a PendingRepair.
  Task<Status> MarkSharedFiles();
  // Marks this server's bytes of `file` below `version`, here and at `peers`.
  Task<Status> MarkFile(FileId file, Version version, std::vector<ServerId> peers);

 private:
  Task<Result<EmptyReply>> HandleDamage(DamageRequest request);
  Task<Result<std::size_t>> MarkFiles(const std::set<ServerId>& lossy_peers);

  RedundancyContext& context_;
  std::set<ServerId> unmarked_peers_;
  bool needs_marks_without_parity_;
  Semaphore marking_mutex_;
};

}  // namespace stripeflow
