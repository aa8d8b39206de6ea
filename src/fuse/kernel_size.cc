#include "fuse/kernel_size.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/run_on_executor.h"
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
  setattr_thread_id_ = thread_id;
}

void KernelSize::RecordExtension(std::uint64_t end_offset) {
  upper_bound_ = std::max(upper_bound_, end_offset);
}

void KernelSize::RecordShortRead(std::uint64_t end_offset) {
  lower_bound_ = std::min(lower_bound_, end_offset);
}

bool KernelSize::IsRefreshThread(pid_t thread_id) const {
  return is_refreshing_ && thread_id != 0 && ::tgkill(::getpid(), thread_id, 0) == 0;
}

Task<> KernelSize::WaitUntilIdle() {
  while (is_updating_) co_await update_ended_.Wait();
}

Task<> KernelSize::PrepareStat(std::uint64_t size, bool is_open) {
  if (size <= lower_bound_) co_return;
  Task<> update = RunUpdate([inode = KernelInode(access_.connection, file_), size, is_open,
                             old_size = std::exchange(lower_bound_, size),
                             setattr_thread_id = std::exchange(setattr_thread_id_, 0)] {
    // The kernel never discards a setattr reply, so a late one would undo this update.
    WaitUntilReplyIsProcessed(setattr_thread_id);
    // A cached page has zeros past the old size. The next open drops all pages.
    return (is_open ? inode.DiscardPages(old_size) : inode.DiscardPendingReplies()) &&
           inode.RaiseSize(size);
  });
  RecordReply(size);
  co_await update;
}

Task<> KernelSize::PrepareSeek(std::uint64_t size, pid_t thread_id) {
  // lseek holds the inode's lock, so no write or setattr is in progress.
  setattr_thread_id_ = 0;
  if (upper_bound_ <= size) co_return co_await PrepareStat(size, true);
  lower_bound_ = size;
  upper_bound_ = size;
  is_refreshing_ = true;
  Task<> update = RunUpdate([inode = KernelInode(access_.connection, file_), size, thread_id] {
    if (inode.Refresh(thread_id, size)) return true;
    // Only a file that has shrunk then depends on the reply.
    inode.RaiseSize(size);
    return false;
  });
  co_await update;
}

Task<> KernelSize::PrepareWriteReply(std::uint64_t end_offset, pid_t thread_id) {
  // A write that completes during a refresh would make the kernel discard it.
  if (is_refreshing_ || needs_refresh_) co_await WaitUntilIdle();
  if (std::exchange(needs_refresh_, false)) {
    is_refreshing_ = true;
    Task<> update = RunUpdate([inode = KernelInode(access_.connection, file_), thread_id] {
      // The next reply that overlaps no write has the same effect, so a failure is only a delay.
      inode.Refresh(thread_id, std::nullopt);
      return true;
    });
    co_await update;
  }
  RecordExtension(end_offset);
}

Task<> KernelSize::RunUpdate(Function<bool()> update) {
  is_updating_ = true;
  const Promise<bool> done(access_.loop);
  updates_.Spawn(RunOnExecutor(access_.loop, access_.executor, std::move(update)),
                 [this, done](bool is_updated) {
                   if (!is_updated) {
                     spdlog::warn("cannot update the kernel's size of file={}", file_);
                     lower_bound_ = 0;
                     upper_bound_ = kUnknown;
                   }
                   is_updating_ = false;
                   is_refreshing_ = false;
                   done.Set(is_updated);
                   update_ended_.NotifyAll();
                 });
  co_await done.Wait();
}

}  // namespace stripeflow::mount
