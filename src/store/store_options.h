#pragma once

#include <cstdint>

#include "base/event_loop.h"
#include "protocol/fragment.h"

namespace stripeflow {

// For each second, and for reads and writes alike. 0 lets the store measure the value.
struct DiskLimits {
  std::uint64_t byte_rate = 0;
  std::uint64_t operation_rate = 0;
};

struct StoreOptions {
  // Upper bound of the log's size. Space is allocated as it is first used. It may grow between
  // runs; a smaller value only stops further allocation.
  std::uint64_t capacity = 16 * kGiB;
  // The largest data size of a record.
  std::size_t chunk_size = kDefaultChunkSize;
  // The unit of cleaning, fixed when the disk is formatted. 0 derives it from `capacity`.
  std::uint32_t segment_size = 0;
  // Upper bounds; memory is allocated on use.
  std::size_t read_cache_size = 128 * kMiB;
  std::size_t index_cache_size = 32 * kMiB;
  // The index is flushed once the log has grown by `checkpoint_size` and `checkpoint_interval` has
  // passed. Recovery replays only what follows.
  std::uint64_t checkpoint_size = 256 * kMiB;
  Duration checkpoint_interval = 5s;
  // Whether a commit also waits until the superblock records it. Only then can recovery distinguish
  // damage to the latest committed batch from a torn write.
  bool records_commits_in_superblock = false;
  DiskLimits disk_limits;
  // Whether a disk that needs large reads is rewritten by file once it has been idle for
  // `rewrite_idle_time`.
  bool rewrites_when_idle = true;
  Duration rewrite_idle_time = 10s;
};

}  // namespace stripeflow
