#include "fuse/leased_block_table.h"

namespace stripeflow::mount {

void LeasedBlockTable::Store(FileId file, std::uint64_t handle_id, LeasedBytes block) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  slot.file = file;
  slot.handle_id = handle_id;
  slot.block = std::move(block);
}

void LeasedBlockTable::Remove(FileId file, std::uint64_t handle_id) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  if (slot.file == file && slot.handle_id == handle_id) slot.block = {};
}

std::shared_ptr<const std::byte> LeasedBlockTable::Find(FileId file, std::uint64_t handle_id,
                                                        Extent extent) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  const LeasedBytes& block = slot.block;
  if (slot.file != file || !block.data || extent.offset < block.extent.offset ||
      extent.end() > block.extent.end() || GetBufferingCount(file) != 0 ||
      !block.IsCurrent(clock_.Now())) {
    return nullptr;
  }
  return {block.data, block.data.get() + (extent.offset - block.extent.offset)};
}

}  // namespace stripeflow::mount
