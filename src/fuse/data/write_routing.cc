#include "fuse/data/write_routing.h"

#include <algorithm>
#include <cmath>

#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

constexpr std::uint64_t kMaxSmallWriteSize = 128 * kKiB;
constexpr Duration kSampleInterval = 20ms;
// A write passes its loop five times, and waits there each time, so no loop may be saturated.
constexpr double kMaxUtilization = 0.85;
// A loop with fewer writes spends more on each, so the count falls only with a margin.
constexpr double kMaxUtilizationAfterRemoval = 0.7;
// Fewer writers for each loop would rarely share a group.
constexpr std::size_t kMinWriterCountPerLoop = 8;
constexpr std::size_t kMinAssistedSize = 4 * kMiB;
// With more, the shards alone keep the CPUs busy, and use them better than helpers do.
constexpr std::size_t kMaxIdleTransferCount = 2;

}  // namespace

bool IsSmallWrite(const Layout& layout, std::uint64_t write_size) {
  return layout.redundancy == Redundancy::kParity && write_size <= kMaxSmallWriteSize;
}

bool ShouldUseHelpers(Mount& mount, std::uint64_t transfer_size) {
  return transfer_size >= kMinAssistedSize &&
         mount.shared_buffers().lease_count() + mount.staged_writes().data_count() <=
             kMaxIdleTransferCount;
}

AssistedTransfer::AssistedTransfer(ClusterLink& link, std::uint64_t size)
    : link_(link), size_(size) {
  link_.helpers().BeginTransfer(size_);
}

AssistedTransfer::~AssistedTransfer() { link_.helpers().EndTransfer(size_); }

std::size_t ChooseLoopCount(std::size_t loop_count, double busy_loop_count,
                            std::size_t max_loop_count) {
  const auto count_loops = [&](double utilization) {
    return static_cast<std::size_t>(std::ceil(std::max(busy_loop_count, 0.0) / utilization));
  };
  const std::size_t count = std::clamp(loop_count, count_loops(kMaxUtilization),
                                       count_loops(kMaxUtilizationAfterRemoval));
  return std::max<std::size_t>(std::min(count, max_loop_count), 1);
}

TransferPath SmallWriteRouter::ChoosePath(Shard& own_shard, const FileNode& node) {
  if (node.kernel_size.writer_count() < 2 * kMinWriterCountPerLoop) return {&own_shard, node.file};
  if (paths_.empty() || own_shard.loop().Now() >= sample_time_ + kSampleInterval) {
    UpdatePaths(own_shard, node);
  }
  return paths_[++write_count_ % paths_.size()];
}

void SmallWriteRouter::UpdatePaths(Shard& own_shard, const FileNode& node) {
  const auto shards = own_shard.mount().GetDataShards();
  const TimePoint now = own_shard.loop().Now();
  const double idle_loop_count =
      ToSeconds(GetTotalWaitTime() - sampled_wait_time_) / ToSeconds(now - sample_time_);
  const std::size_t loop_count = ChooseLoopCount(
      paths_.size(), static_cast<double>(paths_.size()) - idle_loop_count,
      std::min(shards.size(), node.kernel_size.writer_count() / kMinWriterCountPerLoop));
  if (loop_count != paths_.size()) {
    // The file's own loop also receives and answers every write, so it is the last to share them.
    std::size_t index = std::ranges::find(shards, &own_shard, &std::unique_ptr<Shard>::get) -
                        shards.begin() + (loop_count > 1 ? 1 : 0);
    paths_.resize(loop_count);
    for (TransferPath& path : paths_) {
      path = {shards[index++ % shards.size()].get(), node.OpenEngineFile()};
    }
  }
  sample_time_ = now;
  sampled_wait_time_ = GetTotalWaitTime();
}

Duration SmallWriteRouter::GetTotalWaitTime() const {
  Duration total{};
  for (const TransferPath& path : paths_) total += path.shard->GetWaitTime();
  return total;
}

}  // namespace stripeflow::mount
