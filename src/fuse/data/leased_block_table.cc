#include "fuse/data/leased_block_table.h"

#include <algorithm>

#include "fuse/shard.h"

namespace stripeflow::mount {

void LeasedBlockTable::StoreSuccessors(FileId file, std::uint64_t handle_id, TransferPath path,
                                       Extent read) {
  std::optional<LeasedBytes> block =
      path.shard->link().engine().GetLeasedBytes(path.file, read.end());
  if (!block) return;
  std::vector<LeasedBytes> run;
  if (read.size > kMaxSmallReadSize) run = ListSuccessors(path, read);
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  if (slot.file != file || slot.handle_id != handle_id) slot.blocks.clear();
  slot.file = file;
  slot.handle_id = handle_id;
  slot.path = std::move(path);
  slot.run.swap(run);
  if (read.size <= kMaxSmallReadSize) slot.AddBlock(std::move(*block), clock_.Now());
}

void LeasedBlockTable::Remove(FileId file, std::uint64_t handle_id) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  if (slot.file != file || slot.handle_id != handle_id) return;
  slot.file = 0;
  slot.path = {};
  slot.run.clear();
  slot.blocks.clear();
}

std::optional<LeasedReply> LeasedBlockTable::Find(FileId file, std::uint64_t handle_id,
                                                  Extent extent) {
  Slot& slot = GetSlot(file, handle_id);
  const std::scoped_lock lock(slot.mutex);
  if (slot.file != file || slot.handle_id != handle_id || GetBufferingCount(file) != 0) {
    return std::nullopt;
  }
  const TimePoint now = clock_.Now();
  const bool is_small = extent.size <= kMaxSmallReadSize;
  LeasedReply reply;
  Block* last = nullptr;
  for (std::uint64_t offset = extent.offset; offset < extent.end();) {
    if (is_small) last = slot.FindBlock(offset, now);
    const LeasedBytes* const bytes = last != nullptr ? &last->bytes
                                     : is_small      ? nullptr
                                                     : slot.FindInRun(offset, now);
    if (bytes == nullptr) return std::nullopt;
    const std::size_t size = std::min(bytes->extent.end(), extent.end()) - offset;
    reply.buffers.push_back(
        {const_cast<std::byte*>(bytes->data.get()) + (offset - bytes->extent.offset), size});
    reply.owners.push_back(bytes->data);
    offset += size;
  }
  if (last != nullptr) RequestSuccessors(slot, *last);
  if (!is_small)
    slot.path.shard->Post([&slot, path = slot.path, extent] { AdvanceRun(slot, path, extent); });
  return reply;
}

void LeasedBlockTable::AdvanceRun(Slot& slot, const TransferPath& path, Extent read) {
  for (std::uint64_t offset = read.offset; offset < read.end();) {
    const std::optional<LeasedBytes> block =
        path.shard->link().engine().ReadLeasedBytes(path.file, {offset, read.end() - offset});
    if (!block) break;
    offset = block->extent.end();
  }
  std::vector<LeasedBytes> run = ListSuccessors(path, read);
  const std::scoped_lock lock(slot.mutex);
  if (slot.path.file == path.file) slot.run.swap(run);
}

std::vector<LeasedBytes> LeasedBlockTable::ListSuccessors(const TransferPath& path, Extent read) {
  const std::uint64_t end = read.end() + std::min(2 * kSuccessorCount * read.size, kMaxRunSize);
  std::vector<LeasedBytes> run;
  for (std::uint64_t offset = read.end(); offset < end && run.size() < kMaxRunBlockCount;) {
    std::optional<LeasedBytes> block =
        path.shard->link().engine().GetLeasedBytes(path.file, offset);
    if (!block) break;
    offset = block->extent.end();
    run.push_back(std::move(*block));
  }
  return run;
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

const LeasedBytes* LeasedBlockTable::Slot::FindInRun(std::uint64_t offset, TimePoint now) const {
  const auto found = std::ranges::upper_bound(
      run, offset, {}, [](const LeasedBytes& bytes) { return bytes.extent.end(); });
  return found != run.end() && found->extent.offset <= offset && found->IsCurrent(now) ? &*found
                                                                                       : nullptr;
}

void LeasedBlockTable::Slot::AddBlock(LeasedBytes bytes, TimePoint now) {
  std::erase_if(blocks, [&](const Block& block) {
    return block.bytes.extent.offset == bytes.extent.offset || !block.bytes.IsCurrent(now);
  });
  if (blocks.size() == kMaxBlockCount) blocks.erase(blocks.begin());
  blocks.push_back({std::move(bytes)});
}

}  // namespace stripeflow::mount
