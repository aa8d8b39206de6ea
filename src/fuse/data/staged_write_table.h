#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/event_loop.h"
#include "fuse/connection/request_reader.h"
#include "protocol/layout.h"

// The kernel splits a large write into serial requests. At the first one, the mount copies the rest
// of the call from its caller's memory and writes it too: it *stages* the call. The later requests
// then only have to match that copy (journal/staged-writes.md).
namespace stripeflow::mount {

struct StagingUsage {
  std::atomic<std::size_t> data_count = 0;
  std::atomic<std::size_t> capacity = 0;
};

// The copy of a part of a call. It counts against the capacity of its table.
class StagedData {
 public:
  StagedData(RequestBufferPool::Buffer buffer, Extent extent, StagingUsage& usage);
  StagedData(const StagedData&) = delete;
  StagedData& operator=(const StagedData&) = delete;
  ~StagedData();

  const Extent& extent() const { return extent_; }
  MutableByteView data() const { return {buffer_.get(), extent_.size}; }
  void Shorten(std::uint64_t size) { extent_.size = size; }

 private:
  const RequestBufferPool::Buffer buffer_;
  Extent extent_;
  const std::size_t capacity_;
  StagingUsage& usage_;
};

// What the write requests of one thread have shown. Each of its requests in progress holds one
// reference, and the table another.
struct ThreadWrites {
  bool IsContinuedBy(std::uint64_t handle, std::uint64_t offset) const {
    return handle == handle_id && offset == end_offset;
  }

  TimePoint request_time;  // The table's mutex guards it.
  std::mutex mutex;
  // Of the latest request.
  std::uint64_t handle_id = 0;
  std::uint64_t end_offset = 0;
  bool was_large = false;
  std::optional<Extent> call;  // That contains the latest request, if it is known.
  bool may_stage_call = false;
  // The durable bytes of `call` that further requests will bring.
  std::shared_ptr<const StagedData> durable_data;
  std::weak_ptr<const void> staging_token;  // Of the request that is staging a call.
  std::atomic<TimePoint> next_probe_time = TimePoint::min();
};

// Thread-safe. It must outlive its StagedData.
class StagedWriteTable {
 public:
  static constexpr std::size_t kMaxDataSize = 64 * kMiB;

  explicit StagedWriteTable(const Clock& clock) : clock_(clock) {}

  // Call it for each write request, as it arrives.
  std::shared_ptr<ThreadWrites> RecordRequest(pid_t thread_id);
  // Returns true if the request is the next of a staged call and has its bytes, so that it needs
  // only a reply.
  static bool MatchRequest(ThreadWrites& thread, std::uint64_t handle_id, std::uint64_t offset,
                           ByteView data);

  // Returns null if the capacity is exhausted. The request is then written alone.
  std::shared_ptr<StagedData> CreateData(Extent extent);
  std::size_t data_count() const { return usage_.data_count; }
  // Call it periodically.
  void RemoveUnused();

 private:
  // Threads of different partitions do not contend.
  struct Partition {
    std::mutex mutex;
    std::map<pid_t, std::shared_ptr<ThreadWrites>> threads;
  };

  const Clock& clock_;
  StagingUsage usage_;
  std::mutex pool_mutex_;
  std::map<std::size_t, RequestBufferPool> pools_;  // By capacity.
  std::array<Partition, 16> partitions_;
};

}  // namespace stripeflow::mount
