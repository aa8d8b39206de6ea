#pragma once

#include <memory>
#include <mutex>

#include "client/engine.h"

namespace stripeflow::mount {

class FileNode;
class Shard;

enum class SizeQueryKind : std::uint8_t { kWithoutWatch, kWithWatch, kWithWatchAndLease };

// ClientEngine::GetSize or ClientEngine::WatchSize.
Task<Result<std::uint64_t>> QuerySizeOnEngine(ClientEngine& engine, EngineFilePtr file,
                                              SizeQueryKind kind, TimePoint deadline);

// Runs the concurrent size queries of all shards on one of them. A round of queries costs two
// packets for each server, however many it has (journal/size-leases.md). Thread-safe.
class SizeQueryRouter {
 public:
  // QuerySizeOnEngine, for a file of `shard`. With a lease, another shard may get the watch. It
  // forwards the notice, and the polls of `shard` add their own watch. kWithWatch stays on `shard`.
  Task<Result<std::uint64_t>> QuerySize(Shard& shard, FileNode& node, SizeQueryKind kind,
                                        TimePoint deadline);

 private:
  // With more queries on one shard, their answers cost more than the packets.
  static constexpr std::size_t kMaxQueryCount = 32;

  // Returns the shard for a query of `shard`. Hold the result until that query has ended.
  std::shared_ptr<Shard> ChooseShard(Shard& shard);

  std::mutex mutex_;
  std::weak_ptr<Shard> current_shard_;
};

}  // namespace stripeflow::mount
