#include "fuse/data/leased_block_table.h"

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
  RequestSuccessors(slot, *last);
  return data;
}

void LeasedBlockTable::RequestSuccessors(Slot& slot, Block& block) {
  if (std::exchange(block.is_successor_requested, true)) return;
  const Extent extent = block.bytes.extent;
  std::erase_if(slot.blocks, [&](const Block& other) {
    return extent.offset - other.bytes.extent.end() < kSuccessorCount * extent.size;
  });
  slot.path.shard->Post(
      [this, &slot, path = slot.path, extent] { AddSuccessors(slot, path, extent); });
}

void LeasedBlockTable::AddSuccessors(Slot& slot, const TransferPath& path, Extent extent) {
  ClientEngine& engine = path.shard->link().engine();
  for (std::size_t index = 0; index < kSuccessorCount; ++index) {
    std::optional<LeasedBytes> next =
        engine.ReadLeasedBytes(path.file, {extent.end(), extent.size});
    const std::scoped_lock lock(slot.mutex);
    if (!next || slot.path.file != path.file) return;
    const TimePoint now = clock_.Now();
    if (Block* const previous = slot.FindBlock(extent.offset, now))
      previous->is_successor_requested = true;
    extent = next->extent;
    slot.AddBlock(std::move(*next), now);
  }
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
