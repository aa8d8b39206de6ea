#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "client/engine.h"

namespace stripeflow::mount {

// For each handle that reads sequentially, the block that it will read next. The threads that
// receive the kernel's requests answer from it, which saves a thread switch for each small read.
// Thread-safe.
class LeasedBlockTable {
 public:
  explicit LeasedBlockTable(const Clock& clock) : clock_(clock) {}

  // Handle ids are unique only together with their file.
  void Store(FileId file, std::uint64_t handle_id, LeasedBytes block);
  void Remove(FileId file, std::uint64_t handle_id);
  // Returns the bytes of `extent`, or null unless they are current.
  std::shared_ptr<const std::byte> Find(FileId file, std::uint64_t handle_id, Extent extent);

  // Counts the handles with write-behind. No lease covers what they have buffered.
  void AddBufferingHandle(FileId file) { ++GetBufferingCount(file); }
  void RemoveBufferingHandle(FileId file) { --GetBufferingCount(file); }

 private:
  // A collision only sends reads to their shard.
  static constexpr std::size_t kSlotCount = 509;

  struct Slot {
    std::mutex mutex;
    std::uint64_t handle_id = 0;
    FileId file = 0;
    LeasedBytes block;
  };

  Slot& GetSlot(FileId file, std::uint64_t handle_id) {
    return slots_[(31 * file + handle_id) % kSlotCount];
  }
  std::atomic<int>& GetBufferingCount(FileId file) { return buffering_counts_[file % kSlotCount]; }

  const Clock& clock_;
  std::array<Slot, kSlotCount> slots_;
  std::array<std::atomic<int>, kSlotCount> buffering_counts_{};
};

}  // namespace stripeflow::mount
