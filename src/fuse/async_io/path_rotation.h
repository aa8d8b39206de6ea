#pragma once

#include <memory>
#include <vector>

#include "fuse/data/write_routing.h"

namespace stripeflow::mount {

// Spreads the concurrent large requests of one handle over event loops, since one would limit
// their throughput. Not thread-safe.
class PathRotation {
 public:
  // Held while a request is in progress. It may be destroyed on any thread.
  using Token = std::shared_ptr<const void>;

  // Returns `own_path` unless many requests are in progress. `flags` are the descriptor's status
  // flags, and `size` is that of the request, which gets `token`.
  TransferPath ChoosePath(const TransferPath& own_path, const FileNode& node, int flags,
                          std::uint64_t size, Token& token);

 private:
  Token token_;
  std::vector<TransferPath> other_paths_;
  std::size_t request_count_ = 0;
};

}  // namespace stripeflow::mount
