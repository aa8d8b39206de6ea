#include "fuse/pages/store_blocker.h"

#include <algorithm>

#include "base/run_on_executor.h"
#include "fuse/callers/caller.h"
#include "fuse/inodes/file_node.h"
#include "fuse/pages/page_extents.h"

namespace stripeflow::mount {
namespace {

// A thread that has not taken its pages by then reads them again.
constexpr Duration kReaderTimeout = 100ms;
constexpr Duration kMaxWorkerTimeout = 1min;

}  // namespace

StoreBlocker::StoreBlocker(const KernelAccess& access, FileNode& node)
    : access_(access), node_(node), state_changed_(access.loop) {}

Task<Result<StoreBlocker::BlockPtr>> StoreBlocker::BlockStores(Extent extent, Duration timeout) {
  if (node_.read_write_count == 0) co_return BlockPtr();
  for (const KernelPages::TransferPtr& transfer : node_.pages.ListTransfers(extent)) {
    if (node_.pages.IsBackingRead(*transfer)) co_await node_.pages.WaitForEnd(transfer);
  }
  if (FindWritablePages(extent).size == 0) co_return BlockPtr();
  // A page without a copy would be written back whole. No mapping is writable yet.
  if (!node_.has_all_page_copies) co_await node_.backing.pages().Discard(extent);
  // This also lets the stores run that have waited for an earlier block.
  co_await node_.WriteBackStores(extent);
  const Extent pages = FindWritablePages(extent);
  if (pages.size == 0) co_return BlockPtr();
  const auto entry = blocks_.insert(blocks_.end(), {pages, access_.loop.Now() + timeout});
  BlockPtr block(&*entry, [this, entry](const Block* /*block*/) {
    blocks_.erase(entry);
    state_changed_.NotifyAll();
  });
  SF_CO_RETURN_IF_ERROR(
      access_.connection.backing->write_back_process().StartWriteBack(node_.id, pages));
  // The file may have shrunk.
  while (!HasDelayedWriteBacks(FindWritablePages(pages))) {
    if (access_.loop.Now() >= block->deadline && timeout > kMaxWorkerTimeout)
      co_return MakeError(EIO, "the mapped pages of file={} are not written back", node_.id);
    if (access_.loop.Now() >= block->deadline) co_return BlockPtr();
    co_await state_changed_.WaitUntil(block->deadline);
  }
  block->extent = FindWritablePages(pages);
  co_await node_.mapped_pages.WaitForDeferredStores(pages);
  co_return block;
}

bool StoreBlocker::AreStoresBlocked(Extent extent, const BlockPtr& block) const {
  if (node_.read_write_count != 0 && node_.pages.HasBackingRead(extent)) return false;
  if (!block) return FindWritablePages(extent).size == 0;
  return access_.loop.Now() < block->deadline && FindWritablePages(extent) == block->extent;
}

void StoreBlocker::FinishRead(BlockPtr block, pid_t thread_id) {
  if (!block || block->extent.size == 0) return;
  block->deadline = TimePoint::max();
  tasks_.Spawn(DropFrontPages(std::move(block), thread_id));
}

Task<> StoreBlocker::DropFrontPages(BlockPtr block, pid_t thread_id) {
  const Promise<bool> has_run(access_.loop);
  const auto wait_for_reader = [thread_id] {
    WaitUntilReplyIsProcessed(thread_id);
    return true;
  };
  TaskScope scope;
  scope.Spawn(RunOnExecutor(access_.loop, access_.executor, wait_for_reader),
              [has_run](bool result) { has_run.Set(result); });
  // The state of a thread outside the mount's PID namespace is unknown.
  if (thread_id == 0) co_await SleepFor(access_.loop, kReaderTimeout / 20);
  std::ignore = co_await has_run.WaitUntil(access_.loop.Now() + kReaderTimeout);
  co_await node_.pages.DiscardIdleFront(block->extent);
}

Task<> StoreBlocker::DelayWriteBack(Extent extent) {
  if (blocks_.empty()) co_return;
  extent = RoundToPages(extent);
  const ScopeExit end_delay([this, entry = delayed_ends_.emplace(extent.offset, extent.end())] {
    delayed_ends_.erase(entry);
  });
  state_changed_.NotifyAll();
  while (true) {
    const auto block = std::ranges::find_if(blocks_, [&](const Block& other) {
      return DoOverlap(extent, other.extent) && access_.loop.Now() < other.deadline;
    });
    if (block == blocks_.end()) co_return;
    co_await state_changed_.WaitUntil(block->deadline);
  }
}

Extent StoreBlocker::FindWritablePages(Extent extent) const {
  std::vector<std::uint64_t> offsets = node_.page_copies.ListPages(extent);
  // No mapping has the pages past the size, and an extension drops them.
  const std::uint64_t size = node_.backing.kernel_size().size();
  std::erase_if(offsets, [size](std::uint64_t offset) { return offset >= size; });
  if (offsets.empty()) return {};
  return {offsets.front(), offsets.back() + kPageSize - offsets.front()};
}

bool StoreBlocker::HasDelayedWriteBacks(Extent extent) const {
  std::uint64_t covered_end = extent.offset;
  for (const auto& [offset, end] : delayed_ends_) {
    if (offset <= covered_end) covered_end = std::max(covered_end, end);
  }
  return covered_end >= extent.end();
}

}  // namespace stripeflow::mount
