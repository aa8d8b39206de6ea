#include "fuse/kernel_size.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/call_restart.h"
#include "fuse/caller.h"

namespace stripeflow::mount {
namespace {

// A barrier may wait for a call that waits for a server.
constexpr Duration kBarrierTimeout = 1s;

}  // namespace

KernelSize::KernelSize(const KernelAccess& access, FileId file, const std::uint64_t& file_size)
    : access_(access), file_(file), file_size_(file_size), update_ended_(access.loop) {}

std::uint64_t KernelSize::PrepareCreate(bool is_for_writing) {
  const bool inflates = is_for_writing && !is_inflation_forbidden_;
  was_inflated_ |= inflates;
  lower_bound_ = upper_bound_ = inflates ? kInflationSize : 0;
  return lower_bound_;
}

void KernelSize::AddWriter() {
  if (writer_count_++ == 0 && update_ == Update::kNone) {
    if (CanInflate() && !is_seeking_ && !last_thread_id_) RaiseInflatedSize(file_size_);
    append_filter_.Reset(lower_bound_);
  }
  if (HasWrongInflation()) StartBarrierIfNeeded();
}

void KernelSize::RecordLastClose() {
  is_inflation_forbidden_ = false;
  is_inflation_postponed_ = false;
  has_barrier_failed_ = false;
  // The next open drops all pages.
  discarded_page_read_count_ = page_read_count_;
}

void KernelSize::EndWrite(WriteToken token) {
  token.reset();
  is_inflation_postponed_ = false;
  if (HasWrongInflation()) StartBarrierIfNeeded();
}

void KernelSize::RecordReply(std::uint64_t size) {
  lower_bound_ = std::min(lower_bound_, size);
  upper_bound_ = std::max(upper_bound_, size);
  append_filter_.RecordSize(size);
}

Task<> KernelSize::WaitUntilIdle() {
  while (update_ != Update::kNone) co_await update_ended_.Wait();
}

Task<> KernelSize::RaiseSize(std::uint64_t size) {
  if (is_inflated() && size <= kMaxInflatableSize) {
    RaiseInflatedSize(size);
    if (is_inflated()) co_return;
  }
  if (size <= lower_bound_) co_return;
  append_filter_.RecordRaise(upper_bound_, size);
  upper_bound_ = std::max(upper_bound_, size);
  auto raise_size = [inode = GetInode(), size, has_pages = has_cached_pages(),
                     old_size = std::exchange(lower_bound_, size),
                     last_thread_id = last_thread_id_.value_or(0)] {
    // A late setattr reply would undo this update, and a late lseek would return its size.
    WaitUntilReplyIsProcessed(last_thread_id);
    // A cached page has zeros past the old size.
    const bool is_discarded =
        has_pages ? inode.DiscardPages(old_size) : inode.DiscardPendingReplies();
    return is_discarded && inode.RaiseSize(size) ? Outcome::kUpdated : Outcome::kFailed;
  };
  // The state of a thread outside the mount's PID namespace is unknown.
  if (last_thread_id_ != 0) last_thread_id_.reset();
  Task<> update = RunUpdate(Update::kRaise, std::move(raise_size));
  co_await update;
}

Task<> KernelSize::CorrectSize() {
  co_await WaitUntilIdle();
  const bool has_shrunk = file_size_ < DeflateOffset(lower_bound_) ||
                          (upper_bound_ != kUnknown && file_size_ < DeflateOffset(upper_bound_));
  if (has_shrunk) {
    co_await Refresh(StaysInflated() ? kInflationSize + file_size_ : file_size_);
    co_await WaitUntilIdle();
  }
  co_await RaiseSize(file_size_);
}

Task<Status> KernelSize::PrepareSeek(std::uint64_t size, pid_t thread_id) {
  // lseek holds the inode's lock, so no write or setattr is in progress.
  last_thread_id_.reset();
  is_seeking_ = true;
  const ScopeExit end_seek([&] {
    is_seeking_ = false;
    last_thread_id_ = thread_id;
    StartBarrierIfNeeded();
  });
  const bool may_be_inflated = MayBeInflated();
  Task<> update = upper_bound_ <= size ? RaiseSize(size) : Refresh(size);
  co_await update;
  append_filter_.Reset(lower_bound_);
  if (ShouldInflate()) {
    Task<bool> query = RunOnExecutor(access_.loop, access_.executor,
                                     [thread_id] { return CanRestartCalls(thread_id); });
    const bool can_restart = co_await query;
    is_inflation_postponed_ = !can_restart;
  }
  if (!may_be_inflated || upper_bound_ != kUnknown) co_return Status();
  // The reply to the next lseek then gives the inode its size.
  is_inflation_forbidden_ = true;
  upper_bound_ = kInflationSize - 1;
  co_return MakeError(EIO, "lseek of file={} needs the mount at its original mount point", file_);
}

Task<std::uint64_t> KernelSize::PrepareSetattr(pid_t thread_id) {
  co_await WaitUntilIdle();
  // setattr holds the inode's lock, so the previous such reply was processed.
  last_thread_id_.reset();
  if (ShouldInflate()) RaiseInflatedSize(file_size_);
  const std::uint64_t size = file_size_ + (ShouldInflate() && is_inflated() ? kInflationSize : 0);
  if (size == file_size_) last_thread_id_ = thread_id;
  lower_bound_ = std::min(lower_bound_, size);
  upper_bound_ = size;
  append_filter_.Reset(size);
  co_return size;
}

Task<> KernelSize::PrepareWriteReply(Extent extent) {
  // A write that completes during a refresh would make the kernel discard it.
  while (lowering_count_ != 0 || update_ == Update::kRefresh ||
         (needs_refresh_ && update_ != Update::kNone)) {
    co_await update_ended_.Wait();
  }
  if (std::exchange(needs_refresh_, false)) {
    Task<> update = RunUpdate(Update::kRefresh, [inode = GetInode()] {
      // The next reply that overlaps no write has the same effect, so a failure is only a delay.
      inode.Refresh(std::nullopt);
      return Outcome::kUpdated;
    });
    co_await update;
  }
  // Linux 6.1 keeps the cached pages of a direct write.
  if (has_cached_pages()) co_await DiscardWrittenPages(extent);
  upper_bound_ = std::max(upper_bound_, extent.end());
  append_filter_.RecordWrite(extent);
  // The kernel does not see that a write has extended the file.
  if (is_inflated()) RaiseInflatedSize(file_size_);
}

Task<> KernelSize::PrepareIoctlWriteReply(Extent extent) {
  if (std::exchange(is_inflation_postponed_, false)) StartBarrierIfNeeded();
  if (has_cached_pages()) co_await DiscardWrittenPages(extent);
  // One update serves all writes that wait.
  while (update_ != Update::kNone) {
    const bool is_sufficient = DeflateOffset(lower_bound_) >= extent.end();
    co_await update_ended_.Wait();
    if (is_sufficient) co_return;
  }
  co_await RaiseSize(file_size_);
}

Task<> KernelSize::PrepareWriteRetry(Extent extent) {
  co_await WaitUntilIdle();
  co_await RaiseSize(file_size_);
  if (extent.offset >= lower_bound_) co_return;
  append_filter_.RecordWrite({extent.offset, std::min(extent.end(), lower_bound_) - extent.offset});
}

Task<> KernelSize::PrepareTruncateRetry() {
  co_await WaitUntilIdle();
  co_await RaiseSize(file_size_);
  // A truncate holds the inode's lock.
  append_filter_.Reset(lower_bound_);
}

bool KernelSize::RecordShortPageRead(std::uint64_t end_offset) {
  // The kernel lowers the size itself, unless a write completes meanwhile. splice would then return
  // zeros past the end of the file.
  const bool is_too_large = MayBeInflated() || (was_inflated_ && last_thread_id_) ||
                            (lower_bound_ > end_offset && end_offset < kInflationSize);
  is_inflation_forbidden_ = true;
  RecordReply(end_offset);
  return is_too_large;
}

Task<> KernelSize::LowerForPageRead(std::uint64_t end_offset) {
  // It does not wait for other updates, since they may be waiting for this page.
  ++lowering_count_;
  const ScopeExit end_lowering([this] {
    --lowering_count_;
    update_ended_.NotifyAll();
  });
  Task<bool> update =
      RunOnExecutor(access_.loop, access_.executor,
                    [inode = GetInode(), limit = std::max(end_offset, file_size_) + 1] {
                      return inode.LowerSize(limit) || inode.LowerSize(kInflationSize);
                    });
  const bool is_lowered = co_await update;
  if (is_lowered && !has_active_write()) upper_bound_ = std::min(upper_bound_, kInflationSize - 1);
}

Task<> KernelSize::DiscardPages() {
  const std::uint64_t page_read_count = page_read_count_;
  co_await DiscardWrittenPages({0, 0});
  discarded_page_read_count_ = std::max(discarded_page_read_count_, page_read_count);
}

Task<> KernelSize::InflateForUnknownSize() {
  is_size_unknown_ = true;
  co_await WaitUntilIdle();
  if (is_inflated() || !CanInflate() || is_seeking_) co_return;
  if (last_thread_id_) {
    Task<> update = RunUpdate(Update::kRaise, [thread_id = *last_thread_id_] {
      WaitUntilReplyIsProcessed(thread_id);
      return Outcome::kUpdated;
    });
    last_thread_id_.reset();
    co_await update;
    if (update_ != Update::kNone || !CanInflate() || is_seeking_ || last_thread_id_) co_return;
  }
  RaiseInflatedSize(file_size_);
}

Task<> KernelSize::Deflate() {
  is_inflation_forbidden_ = true;
  co_await WaitUntilIdle();
  if (MayBeInflated()) co_await Refresh(file_size_);
}

void KernelSize::StartBarrierIfNeeded() {
  if (writer_count_ == 0 || has_active_write() || is_barrier_running_ || has_barrier_failed_)
    return;
  if (!HasWrongInflation() && (is_inflated() || append_filter_.min_offset() >= lower_bound_))
    return;
  is_barrier_running_ = true;
  const auto run_barrier = [inode = GetInode()] { return inode.RunBarrier(); };
  updates_.Spawn(RunOnExecutor(access_.loop, access_.executor, run_barrier), [this](bool has_run) {
    is_barrier_running_ = false;
    has_barrier_failed_ = !has_run;
    update_ended_.NotifyAll();
  });
}

Task<> KernelSize::WaitForBarrier() {
  const TimePoint deadline = access_.loop.Now() + kBarrierTimeout;
  while (is_barrier_running_ && !has_active_write() && access_.loop.Now() < deadline) {
    co_await update_ended_.WaitUntil(deadline);
  }
}

bool KernelSize::HasWrongInflation() const {
  if (!ShouldInflate()) return MayBeInflated();
  return !is_inflated() || append_filter_.min_offset() < kInflationSize;
}

void KernelSize::RaiseInflatedSize(std::uint64_t size) {
  size = kInflationSize + std::min(size, kMaxInflatableSize);
  if (size <= lower_bound_) return;
  was_inflated_ = true;
  lower_bound_ = size;
  upper_bound_ = std::max(upper_bound_, size);
  if (!GetInode().RaiseInflatedSize(size)) ForgetBounds();
}

void KernelSize::ForgetBounds() {
  spdlog::warn("cannot update the kernel's size of file={}", file_);
  RecordReply(0);
  upper_bound_ = kUnknown;
}

Task<> KernelSize::Refresh(std::uint64_t size) {
  append_filter_.RecordSize(size);
  lower_bound_ = size;
  upper_bound_ = size;
  // It fails during a truncate, whose reply then sets the size.
  return RunUpdate(Update::kRefresh, [inode = GetInode(), size] {
    if (inode.Refresh(size)) return Outcome::kUpdated;
    return inode.RaiseSize(size) ? Outcome::kOnlyRaised : Outcome::kFailed;
  });
}

Task<> KernelSize::DiscardWrittenPages(Extent extent) {
  Task<bool> update =
      RunOnExecutor(access_.loop, access_.executor,
                    [inode = GetInode(), offset = DeflateOffset(extent.offset),
                     size = extent.size] { return inode.DiscardPages(offset, size); });
  co_await update;
}

Task<> KernelSize::RunUpdate(Update kind, Function<Outcome()> update) {
  update_ = kind;
  const Promise<bool> done(access_.loop);
  updates_.Spawn(RunOnExecutor(access_.loop, access_.executor, std::move(update)),
                 [this, done](Outcome outcome) {
                   if (outcome == Outcome::kOnlyRaised) upper_bound_ = kUnknown;
                   if (outcome == Outcome::kFailed) ForgetBounds();
                   update_ = Update::kNone;
                   done.Set(true);
                   update_ended_.NotifyAll();
                 });
  co_await done.Wait();
}

}  // namespace stripeflow::mount
