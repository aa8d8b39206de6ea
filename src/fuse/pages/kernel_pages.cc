#include "fuse/pages/kernel_pages.h"

#include <algorithm>

#include "base/run_on_executor.h"
#include "fuse/connection/backing_connection.h"
#include "fuse/pages/page_drops.h"
#include "fuse/pages/page_extents.h"
#include "protocol/size_watch_messages.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxThreadCount = 4;
constexpr std::size_t kMaxTransferThreadCount = 256;
constexpr Duration kDelayInterval = kNoticeTimeout / 5;
constexpr Duration kStallInterval = 50ms;

std::uint64_t GetDiscardEnd(Extent extent) { return extent.size == 0 ? UINT64_MAX : extent.end(); }

}  // namespace

KernelPages::KernelPages(const KernelAccess& access, FileId file)
    : access_(access),
      file_(file),
      transfer_begun_(access.loop),
      transfer_ended_(access.loop),
      threads_(access.loop, kMaxThreadCount),
      transfer_threads_(access.loop, kMaxTransferThreadCount) {}

void KernelPages::SetUpdater(Updater* updater) {
  if (updater == nullptr) discards_.CancelAll();
  updater_ = updater;
}

Task<> KernelPages::Discard(Extent extent, Callback on_delay) {
  if (!may_be_cached()) co_return;
  const std::uint64_t read_count = read_count_;
  // Those past a truncate do not count.
  const bool may_lose_pages = extent.offset == 0 || extent.size != 0;
  const std::shared_ptr<const void> loss = may_lose_pages ? updater_->BeginPageLoss() : nullptr;
  std::vector<Promise<bool>> results;
  if (const BackingConnection* backing = access_.connection.backing)
    StartDiscards(backing->connection(), extent, results);
  StartDiscards(access_.connection, extent, results);
  co_await WaitForDiscards(std::move(results), extent, std::move(on_delay));
  if (extent == Extent{}) discarded_read_count_ = std::max(discarded_read_count_, read_count);
}

Task<> KernelPages::DiscardFront(Extent extent, Callback on_delay) {
  if (!may_be_cached()) co_return;
  std::vector<Promise<bool>> results;
  StartDiscards(access_.connection, extent, results);
  co_await WaitForDiscards(std::move(results), extent, std::move(on_delay));
}

Task<> KernelPages::DiscardIdleFront(Extent extent) {
  std::vector<Extent> parts = SubtractFrontReads({extent});
  for (bool is_done = false; !is_done;) {
    const auto discard = [inode = KernelInode(access_.connection, file_), parts] {
      for (const Extent part : parts) inode.DiscardPages(part.offset, part.size);
      return true;
    };
    TaskScope scope;
    // It takes no permit, whose holders may be waiting for the caller's pages.
    scope.Spawn(RunOnExecutor(access_.loop, access_.executor, discard), [&](bool /*result*/) {
      is_done = true;
      transfer_begun_.NotifyAll();
    });
    // A read locks its pages before its request arrives, and may then wait for the caller.
    while (!is_done && SubtractFrontReads(parts) == parts) co_await transfer_begun_.Wait();
    parts = SubtractFrontReads(parts);
  }
}

std::vector<Extent> KernelPages::SubtractFrontReads(const std::vector<Extent>& extents) const {
  std::vector<Extent> result;
  for (const Extent extent : extents) {
    std::uint64_t offset = extent.offset;
    for (const TransferPtr& transfer : ListTransfers(extent)) {
      if (transfer->read_connection != &access_.connection) continue;
      if (offset < transfer->extent.offset)
        result.push_back({offset, transfer->extent.offset - offset});
      offset = std::max(offset, transfer->extent.end());
    }
    if (offset < extent.end()) result.push_back({offset, extent.end() - offset});
  }
  return result;
}

Task<> KernelPages::Update(Extent extent) {
  if (!may_be_cached()) co_return;
  if (!updater_->KeepsPages()) co_return co_await Discard(extent);
  if (access_.connection.backing == nullptr) co_return co_await updater_->ExtendPages(extent);
  co_await DiscardFront(extent);
  co_await updater_->UpdatePages(extent);
}

Task<> KernelPages::WaitForDiscards(std::vector<Promise<bool>> results, Extent extent,
                                    Callback on_delay) {
  const auto is_awaited = [this](const TransferPtr& transfer) {
    return access_.loop.Now() < transfer->deadline;
  };
  TimePoint check_time = on_delay ? access_.loop.Now() + kDelayInterval : TimePoint::max();
  for (const Promise<bool>& result : results) {
    while (!result.is_set()) {
      co_await result.WaitUntil(check_time);
      if (access_.loop.Now() < check_time) continue;
      check_time = access_.loop.Now() + kDelayInterval;
      if (std::ranges::any_of(ListTransfers(extent), is_awaited)) on_delay();
    }
  }
}

std::vector<KernelPages::TransferPtr> KernelPages::ListTransfers(Extent extent) const {
  std::vector<TransferPtr> transfers;
  for (const auto& [offset, transfer] : transfers_) {
    if (offset >= GetDiscardEnd(extent)) break;
    if (RoundToPages(transfer->extent).end() > extent.offset) transfers.push_back(transfer);
  }
  return transfers;
}

bool KernelPages::IsBackingRead(const Transfer& transfer) const {
  return transfer.read_connection != nullptr && transfer.read_connection != &access_.connection;
}

bool KernelPages::HasBackingRead(Extent extent) const {
  return std::ranges::any_of(ListTransfers(extent),
                             [this](const auto& transfer) { return IsBackingRead(*transfer); });
}

// The kernel drops the pages of one call in order, so a stalled transfer would keep all later ones.
std::vector<KernelPages::Part> KernelPages::SplitAtTransfers(const KernelConnection& connection,
                                                             Extent extent) const {
  std::vector<Part> parts;
  std::uint64_t offset = extent.offset;
  const auto discard_up_to = [&](std::uint64_t end, const TransferPtr& transfer) {
    end = std::min(end, GetDiscardEnd(extent));
    if (end <= offset) return;
    parts.push_back({{offset, end == UINT64_MAX ? 0 : end - offset}, transfer});
    offset = end;
  };
  for (const TransferPtr& transfer : ListTransfers(extent)) {
    if (transfer->read_connection != nullptr && transfer->read_connection != &connection) continue;
    discard_up_to(transfer->extent.offset, nullptr);
    discard_up_to(RoundToPages(transfer->extent).end(), transfer);
  }
  discard_up_to(UINT64_MAX, nullptr);
  return parts;
}

void KernelPages::StartDiscards(const KernelConnection& connection, Extent extent,
                                std::vector<Promise<bool>>& results) {
  if (extent.size == 0 && connection.backing == nullptr && updater_->KeepsPages())
    extent.offset = updater_->GetTruncatedOffset(extent.offset);
  for (const Part& part : SplitAtTransfers(connection, extent))
    discards_.Spawn(RunDiscard(connection, part, results.emplace_back(access_.loop)));
}

Task<bool> KernelPages::WaitForRead(TransferPtr transfer) {
  while (!transfer->has_ended) {
    if (access_.loop.Now() >= transfer->deadline) {
      transfer->is_outdated = true;
      RecordRead();
      co_return false;
    }
    co_await transfer_ended_.WaitUntil(transfer->deadline);
  }
  co_return true;
}

Task<> KernelPages::WaitForEnd(TransferPtr transfer) {
  while (!transfer->has_ended) co_await transfer_ended_.Wait();
}

Task<> KernelPages::RunDiscard(const KernelConnection& connection, Part part, Promise<bool> done) {
  if (part.transfer && part.transfer->read_connection != nullptr) {
    const bool has_ended = co_await WaitForRead(part.transfer);
    if (!has_ended) co_return done.Set(true);
  }
  Semaphore& threads = part.transfer ? transfer_threads_ : threads_;
  Semaphore::Permit permit = co_await threads.Acquire();
  const bool may_be_writable = connection.backing == nullptr && updater_->KeepsPages();
  std::shared_ptr<const void> exclusion;
  if (may_be_writable) exclusion = co_await updater_->BeginDiscard(ResolveOpenEnd(part.extent));
  const auto discard = [inode = KernelInode(connection, file_), extent = part.extent, file = file_,
                        may_be_writable] {
    const auto discard_pages = [&] { return inode.DiscardPages(extent.offset, extent.size); };
    return may_be_writable ? RunPageDrop(file, discard_pages) : discard_pages();
  };
  RunningTask<bool> running_discard(access_.loop,
                                    RunOnExecutor(access_.loop, access_.executor, discard));
  std::vector<Promise<bool>> results;
  if (may_be_writable && !part.transfer)
    results = co_await BypassTransfers(connection, part.extent, running_discard);
  co_await running_discard.Wait();
  exclusion.reset();
  permit = {};
  for (const Promise<bool>& result : results) co_await result.Wait();
  done.Set(true);
}

// The kernel writes each dirty page back when it reaches it, alone, and waits for the reply.
Task<std::vector<Promise<bool>>> KernelPages::BypassTransfers(const KernelConnection& connection,
                                                              Extent extent,
                                                              RunningTask<bool>& discard) {
  const auto write_back = [inode = KernelInode(connection, file_), extent] {
    return inode.WriteBackPages(extent);
  };
  std::optional<RunningTask<bool>> running_write_back;
  std::vector<Promise<bool>> results;
  for (bool has_transfer = false; !has_transfer;) {
    const bool has_ended = co_await discard.WaitUntil(access_.loop.Now() + kStallInterval);
    if (has_ended) break;
    if (!running_write_back) {
      running_write_back.emplace(access_.loop,
                                 RunOnExecutor(access_.loop, access_.executor, write_back));
      continue;
    }
    for (const Part& part : SplitAtTransfers(connection, extent)) {
      if (has_transfer && !part.transfer)
        discards_.Spawn(RunDiscard(connection, part, results.emplace_back(access_.loop)));
      has_transfer |= part.transfer != nullptr;
    }
  }
  co_return results;
}

}  // namespace stripeflow::mount
