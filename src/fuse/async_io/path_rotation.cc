#include "fuse/async_io/path_rotation.h"

#include <algorithm>

#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

// Smaller ones share messages, parity groups and read-ahead on one loop.
constexpr std::uint64_t kMinRequestSize = 256 * kKiB;
constexpr std::size_t kRequestCountPerLoop = 6;

}  // namespace

TransferPath PathRotation::ChoosePath(const TransferPath& own_path, const FileNode& node, int flags,
                                      std::uint64_t size, Token& token) {
  Mount& mount = own_path.shard->mount();
  if (mount.async_io() == nullptr || (flags & O_DIRECT) == 0 || size < kMinRequestSize)
    return own_path;
  if (!token_) token_ = std::make_shared<char>();
  token = token_;
  const auto shards = mount.GetDataShards();
  const std::size_t loop_count =
      std::clamp<std::size_t>(token.use_count() / kRequestCountPerLoop, 1, shards.size());
  const std::size_t index = request_count_++ % loop_count;
  if (index == 0) return own_path;
  const std::size_t own_index =
      std::ranges::find(shards, own_path.shard, &std::unique_ptr<Shard>::get) - shards.begin();
  while (other_paths_.size() < index) {
    other_paths_.push_back({shards[(own_index + other_paths_.size() + 1) % shards.size()].get(),
                            node.OpenEngineFile()});
  }
  return other_paths_[index - 1];
}

}  // namespace stripeflow::mount
