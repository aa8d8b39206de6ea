#include "fuse/pages/kernel_pages.h"

#include <unistd.h>

#include <algorithm>

#include "base/run_on_executor.h"
#include "fuse/connection/backing_connection.h"
#include "fuse/pages/page_drops.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxThreadCount = 4;
constexpr std::size_t kMaxTransferThreadCount = 256;
constexpr Duration kDelayInterval = kNoticeTimeout / 5;

// A write-back ends at the file's size.
std::uint64_t GetPageEnd(Extent extent) {
  const auto page_size = static_cast<std::uint64_t>(::getpagesize());
  return DivideRoundingUp(extent.end(), page_size) * page_size;
}

std::uint64_t GetDiscardEnd(Extent extent) { return extent.size == 0 ? UINT64_MAX : extent.end(); }

}  // namespace

KernelPages::KernelPages(const KernelAccess& access, FileId file)
    : access_(access),
      file_(file),
      transfer_ended_(access.loop),
      threads_(access.loop, kMaxThreadCount),
      transfer_threads_(access.loop, kMaxTransferThreadCount) {}

Task<> KernelPages::Discard(Extent extent, Callback on_delay) {
  if (!may_be_cached()) co_return;
  const std::uint64_t read_count = read_count_;
  std::vector<Promise<bool>> parts;
  if (const BackingConnection* backing = access_.connection.backing) {
    StartDiscards(backing->connection(), extent, parts);
  }
  StartDiscards(access_.connection, extent, parts);
  const auto is_awaited = [this](const TransferPtr& transfer) {
    return access_.loop.Now() < transfer->deadline;
  };
  TimePoint check_time = on_delay ? access_.loop.Now() + kDelayInterval : TimePoint::max();
  for (const Promise<bool>& part : parts) {
    while (!part.is_set()) {
      co_await part.WaitUntil(check_time);
      if (access_.loop.Now() < check_time) continue;
      check_time = access_.loop.Now() + kDelayInterval;
      if (std::ranges::any_of(ListTransfers(extent), is_awaited)) on_delay();
    }
  }
  if (extent == Extent{}) discarded_read_count_ = std::max(discarded_read_count_, read_count);
}

std::vector<KernelPages::TransferPtr> KernelPages::ListTransfers(Extent extent) const {
  std::vector<TransferPtr> transfers;
  for (const auto& [offset, transfer] : transfers_) {
    if (offset >= GetDiscardEnd(extent)) break;
    if (GetPageEnd(transfer->extent) > extent.offset) transfers.push_back(transfer);
  }
  return transfers;
}

// The kernel drops the pages of one call in order, so a stalled transfer would keep all later ones.
void KernelPages::StartDiscards(const KernelConnection& connection, Extent extent,
                                std::vector<Promise<bool>>& parts) {
  std::uint64_t offset = extent.offset;
  const auto discard_up_to = [&](std::uint64_t end, const TransferPtr& transfer) {
    end = std::min(end, GetDiscardEnd(extent));
    if (end <= offset) return;
    const Extent part{offset, end == UINT64_MAX ? 0 : end - offset};
    discards_.Spawn(
        RunDiscard({connection, file_}, part, transfer, parts.emplace_back(access_.loop)));
    offset = end;
  };
  for (const TransferPtr& transfer : ListTransfers(extent)) {
    if (transfer->read_connection != nullptr && transfer->read_connection != &connection) continue;
    discard_up_to(transfer->extent.offset, nullptr);
    discard_up_to(GetPageEnd(transfer->extent), transfer);
  }
  discard_up_to(UINT64_MAX, nullptr);
}

Task<> KernelPages::RunDiscard(KernelInode inode, Extent extent, TransferPtr transfer,
                               Promise<bool> done) {
  while (transfer && transfer->read_connection != nullptr && !transfer->has_ended) {
    if (access_.loop.Now() >= transfer->deadline) {
      transfer->is_outdated = true;
      RecordRead();
      co_return done.Set(true);
    }
    co_await transfer_ended_.WaitUntil(transfer->deadline);
  }
  Semaphore& threads = transfer ? transfer_threads_ : threads_;
  const Semaphore::Permit permit = co_await threads.Acquire();
  const auto discard = [inode, extent, file = file_, may_be_writable = may_be_writable_] {
    const auto discard_pages = [&] { return inode.DiscardPages(extent.offset, extent.size); };
    return may_be_writable ? RunPageDrop(file, discard_pages) : discard_pages();
  };
  co_await RunOnExecutor(access_.loop, access_.executor, discard);
  done.Set(true);
}

}  // namespace stripeflow::mount
