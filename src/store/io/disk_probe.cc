#include "store/io/disk_probe.h"

#include <algorithm>

#include "store/io/block_buffer.h"

namespace stripeflow {
namespace {

constexpr std::size_t kQueueDepth = 8;
constexpr std::size_t kMaxReadCount = 1024;
// The first reads spend the quota that an idle disk has saved, so they are not counted.
constexpr Duration kWarmUpTime = 50ms;
// A multiple of the usual periods of a quota.
constexpr Duration kMeasuredTime = 300ms;

}  // namespace

Task<double> MeasureOperationRate(EventLoop& loop, Disk& disk,
                                  Function<std::uint64_t()> choose_offset) {
  std::vector<TimePoint> completion_times;
  const auto get_elapsed_time = [&] {
    return completion_times.empty() ? 0s : loop.Now() - completion_times.front();
  };
  const auto read_blocks = [&](std::size_t /*index*/) -> Task<> {
    const auto block = std::make_shared<BlockBuffer>(kBlockSize);
    while (completion_times.size() < kMaxReadCount &&
           get_elapsed_time() < kWarmUpTime + kMeasuredTime) {
      const Promise<Status> done(loop);
      std::vector<DiskOperation> chain;
      chain.push_back({DiskRead{choose_offset(), {block->view()}, [] {}},
                       [done, block](Status status) { done.Set(std::move(status)); }});
      disk.Submit(std::move(chain));
      // A read that fails has used an operation too.
      std::ignore = co_await done.Wait();
      completion_times.push_back(loop.Now());
    }
  };
  co_await ForEachConcurrently(kQueueDepth, kQueueDepth, read_blocks);
  if (get_elapsed_time() < kWarmUpTime + kMeasuredTime) {
    co_return kMaxReadCount / ToSeconds(get_elapsed_time() + 1us);
  }
  const TimePoint start_time = completion_times.front() + kWarmUpTime;
  const auto count = std::ranges::lower_bound(completion_times, start_time + kMeasuredTime) -
                     std::ranges::lower_bound(completion_times, start_time);
  co_return static_cast<double>(std::max<std::ptrdiff_t>(count, 1)) / ToSeconds(kMeasuredTime);
}

}  // namespace stripeflow
