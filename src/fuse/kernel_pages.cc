#include "fuse/kernel_pages.h"

#include <unistd.h>

#include <algorithm>

#include "base/run_on_executor.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxThreadCount = 4;
constexpr std::size_t kMaxTransferThreadCount = 256;
constexpr Duration kDelayInterval = kNoticeTimeout / 5;

// A write-back ends at the file's size.
Extent ExtendToPageEnd(Extent extent) {
  const auto page_size = static_cast<std::uint64_t>(::getpagesize());
  return {extent.offset, DivideRoundingUp(extent.size, page_size) * page_size};
}

std::uint64_t GetDiscardEnd(Extent extent) { return extent.size == 0 ? UINT64_MAX : extent.end(); }

}  // namespace

KernelPages::Transfer::Transfer(KernelPages& pages, Extent extent)
    : extent(ExtendToPageEnd(extent)),
      pages_(pages),
      position_(pages.transfers_.emplace(extent.offset, this)) {}

KernelPages::KernelPages(const KernelAccess& access, FileId file)
    : access_(access),
      file_(file),
      threads_(access.loop, kMaxThreadCount),
      transfer_threads_(access.loop, kMaxTransferThreadCount) {}

Task<> KernelPages::Discard(Extent extent, Callback on_delay) {
  if (!may_be_cached()) co_return;
  const std::uint64_t read_count = read_count_;
  const std::vector<Promise<bool>> parts = StartDiscards(extent);
  TimePoint check_time = on_delay ? access_.loop.Now() + kDelayInterval : TimePoint::max();
  for (const Promise<bool>& part : parts) {
    while (!part.is_set()) {
      co_await part.WaitUntil(check_time);
      if (access_.loop.Now() < check_time) continue;
      check_time = access_.loop.Now() + kDelayInterval;
      if (std::ranges::any_of(ListTransfers(extent), &Transfer::delays_notices)) on_delay();
    }
  }
  if (extent == Extent{}) discarded_read_count_ = std::max(discarded_read_count_, read_count);
}

std::vector<KernelPages::Transfer*> KernelPages::ListTransfers(Extent extent) const {
  std::vector<Transfer*> transfers;
  for (const auto& [offset, transfer] : transfers_) {
    if (offset >= GetDiscardEnd(extent)) break;
    if (transfer->extent.end() > extent.offset) transfers.push_back(transfer);
  }
  return transfers;
}

// The kernel drops the pages of one call in order, so a stalled transfer would keep all later ones.
std::vector<Promise<bool>> KernelPages::StartDiscards(Extent extent) {
  std::vector<Promise<bool>> parts;
  std::uint64_t offset = extent.offset;
  const auto discard_up_to = [&](std::uint64_t end, Semaphore& threads) {
    end = std::min(end, GetDiscardEnd(extent));
    if (end <= offset) return;
    const Extent part{offset, end == UINT64_MAX ? 0 : end - offset};
    discards_.Spawn(RunDiscard(part, threads, parts.emplace_back(access_.loop)));
    offset = end;
  };
  for (Transfer* transfer : ListTransfers(extent)) {
    transfer->first_discard_time = std::min(transfer->first_discard_time, access_.loop.Now());
    discard_up_to(transfer->extent.offset, threads_);
    discard_up_to(transfer->extent.end(), transfer_threads_);
  }
  discard_up_to(UINT64_MAX, threads_);
  return parts;
}

Task<> KernelPages::RunDiscard(Extent extent, Semaphore& threads, Promise<bool> done) {
  const Semaphore::Permit permit = co_await threads.Acquire();
  const auto discard = [inode = KernelInode(access_.connection, file_), extent] {
    return inode.DiscardPagesOfBothInodes(extent);
  };
  co_await RunOnExecutor(access_.loop, access_.executor, discard);
  done.Set(true);
}

}  // namespace stripeflow::mount
