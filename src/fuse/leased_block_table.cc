#include "fuse/leased_block_table.h"

#include <algorithm>
#include <cstring>

#include "fuse/shard.h"

namespace stripeflow::mount {

void LeasedBlockTable::Store(FileId file, std::uint64_t handle_id, TransferPath path,
                             LeasedBytes block) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  if (slot.file != file || slot.handle_id != handle_id) slot.blocks.clear();
  slot.file = file;
  slot.handle_id = handle_id;
  slot.path = std::move(path);
  slot.AddBlock(std::move(block), clock_.Now());
}

void LeasedBlockTable::Remove(FileId file, std::uint64_t handle_id) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  if (slot.file != file || slot.handle_id != handle_id) return;
  slot.file = 0;
  slot.path = {};
  slot.blocks.clear();
}

std::shared_ptr<const std::byte> LeasedBlockTable::Find(FileId file, std::uint64_t handle_id,
                                                        Extent extent) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  if (slot.file != file || slot.handle_id != handle_id || GetBufferingCount(file) != 0) {
    return nullptr;
  }
  const TimePoint now = clock_.Now();
  Block* const first = slot.FindBlock(extent.offset, now);
  Block* const last = slot.FindBlock(extent.end() - 1, now);
  if (first == nullptr || last == nullptr) return nullptr;
  const Extent first_extent = first->bytes.extent;
  if (first != last && first_extent.end() != last->bytes.extent.offset) return nullptr;
  std::shared_ptr<const std::byte> data(first->bytes.data,
                                        &first->bytes.data[extent.offset - first_extent.offset]);
  if (first != last) {
    const auto copy = std::make_shared_for_overwrite<std::byte[]>(extent.size);
    const std::size_t first_size = first_extent.end() - extent.offset;
    std::memcpy(copy.get(), data.get(), first_size);
    std::memcpy(copy.get() + first_size, last->bytes.data.get(), extent.size - first_size);
    data = {copy, copy.get()};
  }
  RequestSuccessor(slot, *last);
  return data;
}

void LeasedBlockTable::RequestSuccessor(Slot& slot, Block& block) {
  if (std::exchange(block.is_successor_requested, true)) return;
  const Extent extent = block.bytes.extent;
  std::erase_if(slot.blocks,
                [&](const Block& other) { return other.bytes.extent.end() == extent.offset; });
  slot.path.shard->Post([this, &slot, path = slot.path, extent] {
    std::optional<LeasedBytes> successor =
        path.shard->link().engine().ReadLeasedBytes(path.file, {extent.end(), extent.size});
    const std::scoped_lock lock(slot.mutex);
    if (successor && slot.path.file == path.file)
      slot.AddBlock(std::move(*successor), clock_.Now());
  });
}

LeasedBlockTable::Block* LeasedBlockTable::Slot::FindBlock(std::uint64_t offset, TimePoint now) {
  const auto found = std::ranges::find_if(blocks, [&](const Block& block) {
    return offset - block.bytes.extent.offset < block.bytes.extent.size;
  });
  return found != blocks.end() && found->bytes.IsCurrent(now) ? &*found : nullptr;
}

void LeasedBlockTable::Slot::AddBlock(LeasedBytes bytes, TimePoint now) {
  std::erase_if(blocks, [&](const Block& block) {
    return block.bytes.extent.offset == bytes.extent.offset || !block.bytes.IsCurrent(now);
  });
  if (blocks.size() == kMaxBlockCount) blocks.erase(blocks.begin());
  blocks.push_back({std::move(bytes)});
}

}  // namespace stripeflow::mount
