#pragma once

#include <vector>

#include "client/engine.h"

namespace stripeflow::mount {

class ClusterLink;
class FileNode;
class Mount;
class Shard;

// The event loop that transfers data, and the file for its engine.
struct TransferPath {
  Shard* shard = nullptr;
  EngineFilePtr file;
};

// Whether a write can share parity groups and size marks with others of the same engine.
bool IsSmallWrite(const Layout& layout, std::uint64_t write_size);

// Whether a transfer is large and few others are running, so that it should use the helper threads
// of its file's shard.
bool ShouldUseHelpers(Mount& mount, std::uint64_t transfer_size);

// Counts a transfer for the helper threads of `link` while it exists. `size` may be 0.
class AssistedTransfer {
 public:
  AssistedTransfer(ClusterLink& link, std::uint64_t size);
  AssistedTransfer(const AssistedTransfer&) = delete;
  AssistedTransfer& operator=(const AssistedTransfer&) = delete;
  ~AssistedTransfer();

 private:
  ClusterLink& link_;
  const std::uint64_t size_;
};

// Returns how many event loops should serve a file's small writes next. `busy_loop_count` is the
// sum of the utilizations of the `loop_count` loops that have served them.
std::size_t ChooseLoopCount(std::size_t loop_count, double busy_loop_count,
                            std::size_t max_loop_count);

// Spreads the small writes of one file over as few event loops as can serve them, because each
// further engine narrows their parity groups (journal/small-writes.md).
class SmallWriteRouter {
 public:
  // Call it on `own_shard`, the shard of `node`.
  TransferPath ChoosePath(Shard& own_shard, const FileNode& node);

 private:
  void UpdatePaths(Shard& own_shard, const FileNode& node);
  Duration GetTotalWaitTime() const;

  std::vector<TransferPath> paths_;
  std::size_t write_count_ = 0;
  TimePoint sample_time_;
  Duration sampled_wait_time_{};
};

}  // namespace stripeflow::mount
