#pragma once

#include <sys/uio.h>

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "fuse/inodes/file_node.h"

namespace stripeflow::mount {

// The answer to a read, which may span several blocks.
struct LeasedReply {
  std::vector<iovec> buffers;
  std::vector<std::shared_ptr<const std::byte[]>> owners;
};

// For each handle that reads sequentially, the blocks that it will read next. The threads that
// receive the kernel's requests answer from them, and have a shard add the following blocks
// meanwhile, so a read waits for no shard. Thread-safe.
class LeasedBlockTable {
 public:
  explicit LeasedBlockTable(const Clock& clock) : clock_(clock) {}

  // Call it on the shard of `path`, once its engine has served `read`. Handle ids are unique only
  // together with their file.
  void StoreSuccessors(FileId file, std::uint64_t handle_id, TransferPath path, Extent read);
  void Remove(FileId file, std::uint64_t handle_id);
  // Returns the bytes of `extent`, or nullopt unless they are current.
  std::optional<LeasedReply> Find(FileId file, std::uint64_t handle_id, Extent extent);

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
  // Each larger read has the shard replace the slot's `run`.
  static constexpr std::size_t kMaxSmallReadSize = 64 * kKiB;
  // These bound the memory of an idle handle, and the buffers of a reply.
  static constexpr std::size_t kMaxRunSize = 4 * kMiB;
  static constexpr std::size_t kMaxRunBlockCount = 256;

  struct Block {
    LeasedBytes bytes;
    bool is_successor_requested = false;
  };
  struct Slot {
    Block* FindBlock(std::uint64_t offset, TimePoint now);
    const LeasedBytes* FindInRun(std::uint64_t offset, TimePoint now) const;
    void AddBlock(LeasedBytes bytes, TimePoint now);

    std::mutex mutex;
    std::uint64_t handle_id = 0;
    FileId file = 0;
    TransferPath path;
    std::vector<Block> blocks;     // The oldest first.
    std::vector<LeasedBytes> run;  // The consecutive blocks after the latest larger read.
  };

  Slot& GetSlot(FileId file, std::uint64_t handle_id) {
    return slots_[(31 * file + handle_id) % kSlotCount];
  }
  std::atomic<int>& GetBufferingCount(FileId file) { return buffering_counts_[file % kSlotCount]; }
  // Call it when a read reaches `block`, with the mutex of `slot`.
  void RequestSuccessors(Slot& slot, Block& block);
  // Runs on the shard of `path`. `extent` is that of a block.
  void AddSuccessors(Slot& slot, const TransferPath& path, Extent extent);
  // Runs on the shard of `path`, after the table has answered the larger `read`.
  static void AdvanceRun(Slot& slot, const TransferPath& path, Extent read);
  static std::vector<LeasedBytes> ListSuccessors(const TransferPath& path, Extent read);

  const Clock& clock_;
  std::array<Slot, kSlotCount> slots_;
  std::array<std::atomic<int>, kSlotCount> buffering_counts_{};
};

}  // namespace stripeflow::mount
