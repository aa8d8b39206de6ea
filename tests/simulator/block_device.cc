#include "simulator/block_device.h"

#include <algorithm>
#include <cstring>

#include "base/result.h"

namespace stripeflow::simulator {
namespace {

constexpr std::size_t kSectorSize = 512;

template <typename Map>
void Overwrite(Map& target, const Map& source) {
  for (const auto& [offset, block] : source) target.insert_or_assign(offset, block);
}

}  // namespace

void BlockDevice::Read(std::uint64_t offset, MutableByteView target) const {
  SF_CHECK(offset % kBlockSize == 0 && target.size() % kBlockSize == 0);
  std::ranges::fill(target, std::byte{0});
  const auto end = visible_blocks_.lower_bound(offset + target.size());
  for (auto block = visible_blocks_.lower_bound(offset); block != end; ++block) {
    std::memcpy(&target[block->first - offset], block->second->data(), kBlockSize);
  }
}

void BlockDevice::Write(std::uint64_t offset, ByteView source) {
  CacheWrite(SplitIntoBlocks(offset, source));
}

void BlockDevice::WritePartially(std::uint64_t offset, ByteView source, Random& random) {
  CacheWrite(TearWrite(SplitIntoBlocks(offset, source), visible_blocks_, random));
}

void BlockDevice::Flush(WriteId id) {
  const auto end = std::ranges::upper_bound(cached_writes_, id, {}, &CachedWrite::id);
  std::for_each(cached_writes_.begin(), end,
                [this](const CachedWrite& write) { Overwrite(durable_blocks_, write.blocks); });
  cached_writes_.erase(cached_writes_.begin(), end);
}

void BlockDevice::DropWriteCache(Random& random) {
  for (const CachedWrite& write : std::exchange(cached_writes_, {})) {
    Overwrite(durable_blocks_, TearWrite(write.blocks, durable_blocks_, random));
  }
  visible_blocks_ = durable_blocks_;
}

std::uint64_t BlockDevice::GetSize() const {
  return visible_blocks_.empty() ? 0 : visible_blocks_.rbegin()->first + kBlockSize;
}

void BlockDevice::CopyRange(const BlockDevice& source, std::uint64_t begin, std::uint64_t end) {
  const auto erase_range = [&](BlockMap& blocks) {
    blocks.erase(blocks.lower_bound(begin), blocks.lower_bound(end));
  };
  for (CachedWrite& write : cached_writes_) erase_range(write.blocks);
  for (BlockMap* blocks : {&durable_blocks_, &visible_blocks_}) {
    erase_range(*blocks);
    blocks->insert(source.durable_blocks_.lower_bound(begin),
                   source.durable_blocks_.lower_bound(end));
  }
}

void BlockDevice::FlipBit(std::uint64_t offset, int bit_index) {
  const std::uint64_t block_offset = offset - offset % kBlockSize;
  const auto block = std::make_shared<Block>();
  Read(block_offset, *block);
  (*block)[offset % kBlockSize] ^= std::byte{1} << bit_index;
  durable_blocks_[block_offset] = visible_blocks_[block_offset] = block;
}

void BlockDevice::FlipRandomBit(const BlockDevice& snapshot, Random& random) {
  std::vector<std::uint64_t> offsets;
  for (const auto& [offset, block] : snapshot.durable_blocks_) {
    const auto visible = visible_blocks_.find(offset);
    if (visible != visible_blocks_.end() && visible->second == block) offsets.push_back(offset);
  }
  if (offsets.empty()) return;
  const std::uint64_t block_offset = random.Choose(offsets);
  // Headers are at the start of a block, and its end is often padding.
  const std::uint64_t offset = block_offset + random.GenerateSkewed(0, kBlockSize - 1);
  FlipBit(offset, static_cast<int>(random.GenerateBelow(8)));
}

BlockDevice::BlockMap BlockDevice::SplitIntoBlocks(std::uint64_t offset, ByteView source) {
  SF_CHECK(offset % kBlockSize == 0 && source.size() % kBlockSize == 0);
  BlockMap blocks;
  for (std::size_t position = 0; position < source.size(); position += kBlockSize) {
    const auto block = std::make_shared_for_overwrite<Block>();
    std::memcpy(block->data(), &source[position], kBlockSize);
    blocks.emplace_hint(blocks.end(), offset + position, block);
  }
  return blocks;
}

BlockDevice::BlockMap BlockDevice::TearWrite(const BlockMap& write, const BlockMap& base,
                                             Random& random) {
  const double loss_probability = random.Choose({0.0, 0.02, 0.5, 1.0});
  BlockMap result;
  for (const auto& [offset, new_block] : write) {
    const auto old_block = base.find(offset);
    const auto block =
        std::make_shared<Block>(old_block == base.end() ? Block{} : *old_block->second);
    for (std::size_t sector = 0; sector < kBlockSize; sector += kSectorSize) {
      if (random.Draw(loss_probability)) continue;
      std::memcpy(&(*block)[sector], &(*new_block)[sector], kSectorSize);
    }
    result.emplace(offset, block);
  }
  return result;
}

void BlockDevice::CacheWrite(BlockMap blocks) {
  Overwrite(visible_blocks_, blocks);
  cached_writes_.push_back({++last_write_id_, std::move(blocks)});
}

}  // namespace stripeflow::simulator
