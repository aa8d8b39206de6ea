#include "fuse/kernel_size.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/caller.h"

namespace stripeflow::mount {

KernelSize::KernelSize(const KernelAccess& access, FileId file)
    : access_(access), file_(file), update_ended_(access.loop) {}

void KernelSize::RecordReply(std::uint64_t size) {
  lower_bound_ = std::min(lower_bound_, size);
  upper_bound_ = std::max(upper_bound_, size);
}

void KernelSize::RecordSetattrReply(std::uint64_t size, pid_t thread_id) {
  RecordReply(size);
  // The inode's lock, which setattr holds, proves that the previous reply was processed.
  last_thread_id_ = thread_id;
}

void KernelSize::RecordExtension(std::uint64_t end_offset) {
  upper_bound_ = std::max(upper_bound_, end_offset);
}

bool KernelSize::IsRefreshThread(pid_t thread_id) {
  return thread_id != 0 && ::tgkill(::getpid(), thread_id, 0) == 0;
}

Task<> KernelSize::WaitUntilIdle() {
  while (update_ != Update::kNone) co_await update_ended_.Wait();
}

Task<> KernelSize::PrepareStat(std::uint64_t size, bool is_open) {
  if (is_inflated() && size <= kMaxInflatableSize) size += kInflationSize;
  if (size <= lower_bound_) co_return;
  auto raise_size = [inode = GetInode(), size, is_open,
                     old_size = std::exchange(lower_bound_, size),
                     last_thread_id = std::exchange(last_thread_id_, 0)] {
    // A late setattr reply would undo this update, and a late lseek would return its size.
    WaitUntilReplyIsProcessed(last_thread_id);
    // A cached page has zeros past the old size. The next open drops all pages.
    return (is_open ? inode.DiscardPages(old_size) : inode.DiscardPendingReplies()) &&
           inode.RaiseSize(size);
  };
  Task<> update = RunUpdate(IsInflatedOffset(size) ? Update::kInflation : Update::kRaise,
                            std::move(raise_size));
  RecordReply(size);
  co_await update;
}

Task<Status> KernelSize::PrepareSeek(std::uint64_t size, pid_t thread_id) {
  // lseek holds the inode's lock, so no write or setattr is in progress.
  last_thread_id_ = 0;
  is_seeking_ = true;
  const ScopeExit end_seek([&] {
    is_seeking_ = false;
    last_thread_id_ = thread_id;
  });
  if (upper_bound_ <= size) {
    co_await PrepareStat(size, /*is_open=*/true);
    co_return Status();
  }
  lower_bound_ = size;
  upper_bound_ = size;
  Task<> update = RunUpdate(Update::kRefresh, [inode = GetInode(), size, thread_id] {
    if (inode.Refresh(thread_id, size)) return true;
    // Only a file that has shrunk then depends on the reply.
    inode.RaiseSize(size);
    return false;
  });
  co_await update;
  if (!std::exchange(may_be_inflated_, false) || upper_bound_ != kUnknown) co_return Status();
  is_inflation_forbidden_ = true;
  co_return MakeError(EIO, "lseek of file={} needs access to /proc/{}/fd", file_, thread_id);
}

Task<> KernelSize::PrepareWriteReply(std::uint64_t end_offset, const std::uint64_t& file_size,
                                     pid_t thread_id) {
  // A write that completes during a refresh would make the kernel discard it.
  while (lowering_count_ != 0 || update_ == Update::kRefresh ||
         (needs_refresh_ && update_ != Update::kNone)) {
    co_await update_ended_.Wait();
  }
  if (std::exchange(needs_refresh_, false)) {
    Task<> update = RunUpdate(Update::kRefresh, [inode = GetInode(), thread_id] {
      // The next reply that overlaps no write has the same effect, so a failure is only a delay.
      inode.Refresh(thread_id, std::nullopt);
      return true;
    });
    co_await update;
  }
  RecordExtension(end_offset);
  if (!is_inflated()) co_return;
  // The kernel does not see that a write has extended the file. One update serves all that wait.
  const std::uint64_t file_end_offset = DeflateOffset(end_offset);
  while (update_ != Update::kNone) {
    const bool is_sufficient = DeflateOffset(lower_bound_) >= file_end_offset;
    co_await update_ended_.Wait();
    if (is_sufficient) co_return;
  }
  if (is_inflated()) co_await PrepareStat(file_size, /*is_open=*/true);
}

Task<> KernelSize::PrepareShortPageRead(std::uint64_t end_offset, pid_t thread_id) {
  // The kernel lowers the size itself, unless a write completes meanwhile. splice would then return
  // zeros past the end of the file.
  is_inflation_forbidden_ = true;
  lower_bound_ = std::min(lower_bound_, end_offset);
  if (!was_inflated_ || upper_bound_ < kInflationSize) co_return;
  // Other updates may be waiting for this page.
  while (update_ == Update::kInflation) co_await update_ended_.Wait();
  ++lowering_count_;
  const ScopeExit end_lowering([this] {
    --lowering_count_;
    update_ended_.NotifyAll();
  });
  Task<bool> update = RunOnExecutor(
      access_.loop, access_.executor,
      [inode = GetInode(), thread_id] { return inode.LowerSize(thread_id, kInflationSize); });
  // It fails for a mapping without a descriptor, which then has zeros past the end instead of
  // SIGBUS.
  std::ignore = co_await update;
}

Task<> KernelSize::Inflate(std::uint64_t size) {
  if (is_inflated() || is_inflation_forbidden_ || is_seeking_ || update_ != Update::kNone ||
      size > kMaxInflatableSize) {
    co_return;
  }
  was_inflated_ = true;
  may_be_inflated_ = true;
  co_await PrepareStat(kInflationSize + size, /*is_open=*/false);
}

bool KernelSize::PrepareAppend() {
  is_inflation_forbidden_ = true;
  if (!std::exchange(may_be_inflated_, false)) return true;
  // A write that overlaps the lookup discards its reply.
  RequestRefresh();
  return false;
}

Task<> KernelSize::RunUpdate(Update kind, Function<bool()> update) {
  update_ = kind;
  const Promise<bool> done(access_.loop);
  updates_.Spawn(RunOnExecutor(access_.loop, access_.executor, std::move(update)),
                 [this, done](bool is_updated) {
                   if (!is_updated) {
                     spdlog::warn("cannot update the kernel's size of file={}", file_);
                     lower_bound_ = 0;
                     upper_bound_ = kUnknown;
                   }
                   update_ = Update::kNone;
                   done.Set(is_updated);
                   update_ended_.NotifyAll();
                 });
  co_await done.Wait();
}

}  // namespace stripeflow::mount
