#include "fuse/data/staged_write_table.h"

#include <bit>
#include <cstring>

namespace stripeflow::mount {
namespace {

// With more calls than fit, their requests alone keep the servers busy.
constexpr std::size_t kCapacity = 512 * kMiB;
// A call's next request follows the reply at once, unless its thread is killed.
constexpr Duration kIdleTimeout = 2s;

}  // namespace

StagedData::StagedData(RequestBufferPool::Buffer buffer, Extent extent, StagingUsage& usage)
    : buffer_(std::move(buffer)),
      extent_(extent),
      capacity_(std::bit_ceil(extent.size)),
      usage_(usage) {
  ++usage_.data_count;
  usage_.capacity += capacity_;
}

StagedData::~StagedData() {
  --usage_.data_count;
  usage_.capacity -= capacity_;
}

std::shared_ptr<ThreadWrites> StagedWriteTable::RecordRequest(pid_t thread_id) {
  Partition& partition = partitions_[thread_id % partitions_.size()];
  const std::scoped_lock lock(partition.mutex);
  std::shared_ptr<ThreadWrites>& thread = partition.threads[thread_id];
  if (!thread) thread = std::make_shared<ThreadWrites>();
  thread->request_time = clock_.Now();
  return thread;
}

bool StagedWriteTable::MatchRequest(ThreadWrites& thread, std::uint64_t handle_id,
                                    std::uint64_t offset, ByteView data) {
  const std::scoped_lock lock(thread.mutex);
  std::shared_ptr<const StagedData> staged = std::move(thread.durable_data);
  const std::uint64_t end = offset + data.size();
  if (!staged || !thread.IsContinuedBy(handle_id, offset) || end > staged->extent().end())
    return false;
  if (std::memcmp(data.data(), &staged->data()[offset - staged->extent().offset], data.size()) !=
      0) {
    // The program is changing its buffer, so each further copy could be outdated too.
    thread.may_stage_call = false;
    return false;
  }
  thread.end_offset = end;
  if (end < staged->extent().end()) thread.durable_data = std::move(staged);
  return true;
}

std::shared_ptr<StagedData> StagedWriteTable::CreateData(Extent extent) {
  const std::size_t capacity = std::bit_ceil(extent.size);
  const std::scoped_lock lock(pool_mutex_);
  if (usage_.capacity + capacity > kCapacity) return nullptr;
  RequestBufferPool& pool = pools_.try_emplace(capacity, capacity).first->second;
  return std::make_shared<StagedData>(pool.Acquire(), extent, usage_);
}

void StagedWriteTable::RemoveUnused() {
  const TimePoint now = clock_.Now();
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    std::erase_if(partition.threads, [now](const auto& entry) {
      const std::shared_ptr<ThreadWrites>& thread = entry.second;
      if (thread.use_count() > 1) thread->request_time = now;
      return now - thread->request_time >= kIdleTimeout;
    });
  }
  const std::scoped_lock lock(pool_mutex_);
  for (auto& [capacity, pool] : pools_) pool.Trim();
}

}  // namespace stripeflow::mount
