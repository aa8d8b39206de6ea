#pragma once

#include <map>

#include "protocol/peer_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

using LossMap = std::map<ServerId, RecordLoss>;

// The servers of `losses` that may have lost descriptors of the fragments of `shard` in `file`,
// unless a damage mark in `state` covers those fragments. `shard` must have lost nothing itself.
std::vector<ServerId> ListUnmarkedLosses(const LossMap& losses, FileId file, const FileState& state,
                                         ServerId shard);

// Records that more was lost than parity covers, so that reads fail instead of returning a hole or
// an older value. A server that has lost records marks its own shard, and in the same update those
// whose descriptors it may have held alone: the shards that have, or have just had, an acting
// owner.
class DamageMarker {
 public:
  explicit DamageMarker(RedundancyContext& context);

  // Marks the files in which the `losses` of peers, together with this server's own, exceed what
  // parity covers. Needs a PendingRepair.
  Task<Status> MarkSharedFiles(LossMap losses);
  // Marks this server's bytes of `file` below `version`, here and at `peers`.
  Task<Status> MarkFile(FileId file, const Layout& layout, Version version,
                        std::vector<ServerId> peers);
  // Returns the ScanReply::foreign_version_limit of `shard`. The first answer is kept, so an early
  // call keeps the writes that follow it out of the marks.
  Task<Result<Version>> GetForeignVersionLimit(ServerId shard);

 private:
  Task<Result<EmptyReply>> HandleDamage(DamageRequest request);
  // Returns whether `file` needed a mark.
  Task<Result<bool>> MarkFileIfDamaged(const ListedFile& file, const LossMap& all_losses);
  Task<Result<std::vector<DamageMark>>> ListForeignMarks(FileId file, const Layout& layout,
                                                         const FileState& state);

  RedundancyContext& context_;
  // The argument and this server's own loss in the last MarkSharedFiles that has succeeded.
  std::pair<LossMap, std::optional<RecordLoss>> marked_losses_;
  std::map<ServerId, Version> foreign_version_limits_;
  Semaphore marking_mutex_;
};

}  // namespace stripeflow
