#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "simulator/random.h"

namespace stripeflow::simulator {

// The contents of a simulated disk with a volatile write cache. Copies are cheap and independent.
class BlockDevice {
 public:
  using WriteId = std::uint64_t;

  // Offsets and sizes are multiples of kBlockSize.
  void Read(std::uint64_t offset, MutableByteView target) const;
  void Write(std::uint64_t offset, ByteView source);
  // Writes all, none or some of the sectors, as when the writer dies.
  void WritePartially(std::uint64_t offset, ByteView source, Random& random);
  WriteId last_write_id() const { return last_write_id_; }
  // Makes the writes up to `id` durable.
  void Flush(WriteId id);
  // Keeps all, none or some sectors of each unflushed write, independently of the others.
  void DropWriteCache(Random& random);

  // The end of the last block that was written.
  std::uint64_t GetSize() const;
  // Replaces the blocks from `begin` up to `end` with the durable ones of `source`.
  void CopyRange(const BlockDevice& source, std::uint64_t begin, std::uint64_t end);

  void FlipBit(std::uint64_t offset, int bit_index);
  // Flips a bit in a block that is durable in `snapshot` and not written since, if there is one.
  void FlipRandomBit(const BlockDevice& snapshot, Random& random);

 private:
  using Block = std::array<std::byte, kBlockSize>;
  using BlockMap = std::map<std::uint64_t, std::shared_ptr<const Block>>;  // By offset.
  struct CachedWrite {
    WriteId id = 0;
    BlockMap blocks;
  };

  static BlockMap SplitIntoBlocks(std::uint64_t offset, ByteView source);
  static BlockMap TearWrite(const BlockMap& write, const BlockMap& base, Random& random);
  void CacheWrite(BlockMap blocks);

  BlockMap durable_blocks_;
  BlockMap visible_blocks_;
  std::vector<CachedWrite> cached_writes_;
  WriteId last_write_id_ = 0;
};

}  // namespace stripeflow::simulator
