#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "fuse/inodes/file_node.h"

namespace stripeflow::mount {

// For each handle that reads sequentially, the blocks that it will read next. The threads that
// receive the kernel's requests answer from them, and have a shard add the following blocks
// meanwhile, so a small read waits for no shard. Thread-safe.
class LeasedBlockTable {
 public:
  explicit LeasedBlockTable(const Clock& clock) : clock_(clock) {}

  // Handle ids are unique only together with their file. `block` is from the engine of `path`.
  void Store(FileId file, std::uint64_t handle_id, TransferPath path, LeasedBytes block);
  void Remove(FileId file, std::uint64_t handle_id);
  // Returns the bytes of `extent`, or null unless they are current.
  std::shared_ptr<const std::byte> Find(FileId file, std::uint64_t handle_id, Extent extent);

  // Counts the handles with write-behind, and mapped backing files. No lease covers what they
  // buffer.
  void AddBufferingHandle(FileId file) { ++GetBufferingCount(file); }
  void RemoveBufferingHandle(FileId file) { --GetBufferingCount(file); }

 private:
  // A collision only sends reads to their shard.
  static constexpr std::size_t kSlotCount = 509;
  // The blocks that a shard adds at a time. Waking it costs as much as several reads.
  static constexpr std::size_t kSuccessorCount = 3;
  // For the eight runs that an engine tracks.
  static constexpr std::size_t kMaxBlockCount = 8 * (kSuccessorCount + 1);

  struct Block {
    LeasedBytes bytes;
    bool is_successor_requested = false;
  };
  struct Slot {
    Block* FindBlock(std::uint64_t offset, TimePoint now);
    void AddBlock(LeasedBytes bytes, TimePoint now);

    std::mutex mutex;
    std::uint64_t handle_id = 0;
    FileId file = 0;
    TransferPath path;
    std::vector<Block> blocks;  // The oldest first.
  };

  Slot& GetSlot(FileId file, std::uint64_t handle_id) {
    return slots_[(31 * file + handle_id) % kSlotCount];
  }
  std::atomic<int>& GetBufferingCount(FileId file) { return buffering_counts_[file % kSlotCount]; }
  // Call it when a read reaches `block`, with the mutex of `slot`.
  void RequestSuccessors(Slot& slot, Block& block);
  // Runs on the shard of `path`. `extent` is that of a block.
  void AddSuccessors(Slot& slot, const TransferPath& path, Extent extent);

  const Clock& clock_;
  std::array<Slot, kSlotCount> slots_;
  std::array<std::atomic<int>, kSlotCount> buffering_counts_{};
};

}  // namespace stripeflow::mount
