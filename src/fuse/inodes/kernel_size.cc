#include "fuse/inodes/kernel_size.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/callers/call_restart.h"
#include "fuse/callers/caller.h"
#include "fuse/connection/clone_state.h"

namespace stripeflow::mount {
namespace {

// A barrier, or a truncation of pages, may wait for a call that waits for a server.
constexpr Duration kKernelTimeout = 1s;
constexpr Duration kPollInterval = 2ms;
// Each sendfile of a file's last page waits this long.
constexpr Duration kFirstSizeCheckDelay = 500us;
// A request has 256 pages, and each buffer of a writev takes one.
constexpr std::uint64_t kMinFullRequestSize = 256;
constexpr std::size_t kMaxRecentSizeCount = 1024;

bool IsForReading(int flags) { return (flags & O_ACCMODE) != O_WRONLY; }
bool IsForWriting(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }
bool IsForAppending(int flags) { return IsForWriting(flags) && (flags & O_APPEND) != 0; }

}  // namespace

KernelSize::KernelSize(const KernelAccess& access, FileId file, const std::uint64_t& file_size,
                       KernelPages& pages)
    : access_(access),
      file_(file),
      file_size_(file_size),
      pages_(pages),
      state_changed_(access.loop) {}

bool KernelSize::NeedsDeflation() const {
  if (!is_open_ || (StaysInflated() && !IsLoneWriterLimited())) return false;
  if (ShouldInflate()) return MayBeInflated() && !IsInflatedOffset(inflated_size_ + kInflationStep);
  return MayBeInflated() || (writer_count_ != 0 && !is_exact_);
}

bool KernelSize::MayBeInodeSize(std::uint64_t offset) const {
  return offset == size_ || IsInflatedOffset(offset) || recent_sizes_.contains(offset) ||
         has_unrecorded_sizes_;
}

bool KernelSize::MayExtendInode(Extent extent) const {
  const std::uint64_t min_size =
      recent_sizes_.empty() ? size_ : std::min(size_, *recent_sizes_.begin());
  return extent.end() > min_size || MayBeInodeSize(extent.offset);
}

bool KernelSize::NeedsLockHolder() const {
  return lock_holder_ != LockHolder::kNone || !recent_sizes_.empty() || has_unrecorded_sizes_ ||
         (ShouldInflate() && !is_inflated());
}

bool KernelSize::IsLimitedWriter(pid_t thread_id, int flags) {
  rlimit limit{};
  return IsForWriting(flags) && thread_id != 0 &&
         ::prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) == 0 &&
         limit.rlim_cur != RLIM_INFINITY;
}

std::uint64_t KernelSize::ChooseInitialSize(int flags, bool is_limited_writer) {
  return IsForWriting(flags) && !IsForAppending(flags) && !is_limited_writer ? kInflationSize : 0;
}

void KernelSize::RecordCreate(std::uint64_t size) {
  was_inflated_ |= size != 0;
  is_exact_ = true;
  size_ = inflated_size_ = size;
}

void KernelSize::AddHandle(int flags) {
  if (!std::exchange(is_open_, true)) {
    DiscardPendingReplies();
    hidden_mount_ = access_.connection.hidden_mount.lock();
    // The opener's lookup or getattr reply has ended the inflation, which the mount may be unable
    // to verify. See RaiseSize.
    if (!IsForWriting(flags) && !is_inflated() && HasCloneEnded(access_.connection))
      inflated_size_ = 0;
  }
  if (IsForAppending(flags)) {
    ForbidInflation();
    has_lost_watch_ = false;
  }
  if (IsForReading(flags)) ++reader_count_;
  if (IsForWriting(flags) && writer_count_++ == 0) ForgetEarlierSizes();
}

void KernelSize::RemoveHandle(int flags) {
  if (IsForReading(flags)) --reader_count_;
  if (!IsForWriting(flags) || --writer_count_ != 0) return;
  is_inflation_forbidden_ = false;
  has_limited_writer_ = false;
  has_unrestartable_appender_ = false;
  appender_thread_id_ = 0;
  is_inflation_postponed_ = false;
}

void KernelSize::RecordLastClose() {
  RecordAppendEnd();
  is_open_ = false;
  hidden_mount_.reset();
  seeking_thread_id_ = 0;
  is_inflation_forbidden_ = false;
  has_read_last_page_ = false;
  has_lost_watch_ = false;
  has_barrier_failed_ = false;
  lock_holder_ = LockHolder::kNone;
}

Task<> KernelSize::PrepareOpen(int flags) {
  // A reader must not wait for a write.
  if (IsForWriting(flags) || (writer_count_ == 0 && ShouldInflate() && !is_inflated())) {
    co_await WaitUntilStable(ShouldInflate() ? LockHolder::kReadsSize
                                             : LockHolder::kTruncatesPages);
    if (ShouldInflate() && !is_inflated() && lock_holder_ == LockHolder::kNone) StoreInflatedSize();
  }
  co_await RaiseSize();
  if (IsForWriting(flags) && writer_count_ == 1) ForgetEarlierSizes();
}

void KernelSize::RecordInodeLock() {
  storing_thread_id_ = 0;
  is_barrier_answered_ = false;
  if (std::exchange(lock_holder_, LockHolder::kNone) != LockHolder::kNone)
    state_changed_.NotifyAll();
}

Task<> KernelSize::PrepareWriteReply(std::optional<Extent> extent,
                                     std::optional<std::uint64_t> append_end, bool holds_lock) {
  co_await PrepareIoctlWriteReply(extent);
  // A write that completes during a refresh would make the kernel discard it.
  co_await WaitUntilIdle();
  if (std::exchange(needs_refresh_, false)) {
    // The next reply that overlaps no write has the same effect, so a failure is only a delay.
    co_await RefreshAttributes();
    co_await WaitUntilIdle();
  }
  if (holds_lock) {
    if (ShouldInflate() && !is_inflated() && truncation_count_ == 0) StoreInflatedSize();
    ForgetEarlierSizes();
  }
  if (!append_end) co_return;
  // The call's next request starts there, and the kernel finally raises the inode to it.
  RecordRecentSize(*append_end);
  may_append_start_at_last_end_ = *append_end >= size_;
  if (*append_end > size_) is_exact_ = false;
}

Task<> KernelSize::PrepareIoctlWriteReply(std::optional<Extent> extent) {
  if (std::exchange(is_inflation_postponed_, false)) StartBarrierIfNeeded();
  co_await RaiseSize();
  // Linux 6.1 keeps the cached pages even of a direct write.
  if (extent) co_await pages_.Update(*extent);
}

void KernelSize::RecordAppendRequest(std::uint64_t size) {
  may_append_continue_ = size >= kMinFullRequestSize;
}

bool KernelSize::CheckAppendMayContinue() {
  if (may_append_continue_) StartBarrier();
  return may_append_continue_ && !has_barrier_failed_;
}

void KernelSize::SeparateNextAppend(std::uint64_t kernel_offset) {
  if (!is_inflated() || update_ != Update::kNone || truncation_count_ != 0) return;
  if (size_ - DeflateOffset(size_) > kernel_offset) return;
  // An inexact size gets a further step.
  const bool was_exact = std::exchange(is_exact_, false);
  if (!StoreInflatedSize()) is_exact_ = was_exact;
}

Task<> KernelSize::PrepareRetry(bool holds_lock) {
  co_await WaitUntilStable(LockHolder::kTruncatesPages);
  co_await StoreSize(file_size_);
  if (!holds_lock) co_return StartBarrier();
  recent_sizes_.clear();
  has_unrecorded_sizes_ = false;
}

Task<bool> KernelSize::RefreshAttributes() {
  co_await WaitUntilIdle();
  Task<bool> update = RunUpdate(Update::kRefresh, std::nullopt,
                                [inode = GetInode()] { return inode.Refresh(std::nullopt); });
  co_return co_await update;
}

Task<> KernelSize::WaitUntilIdle() {
  while (update_ != Update::kNone) co_await state_changed_.Wait();
}

void KernelSize::PrepareAttributeReply(std::uint64_t size) {
  if (size == size_ && update_ != Update::kRaise) return;
  if (is_open_ || StaysInflated() || size > size_) return DiscardPendingReplies();
  SetSize(size);
  is_exact_ = false;
}

Task<Status> KernelSize::PrepareSeek(pid_t thread_id) {
  RecordReader(thread_id);
  if (writer_count_ != 0 && ShouldInflate()) {
    Task<bool> query = RunOnExecutor(access_.loop, access_.executor,
                                     [thread_id] { return CanRestartCalls(thread_id); });
    const bool can_restart = co_await query;
    is_inflation_postponed_ = !can_restart;
  }
  ++deflation_count_;
  const ScopeExit end_seek([this, thread_id] {
    --deflation_count_;
    seeking_thread_id_ = thread_id;
    lock_holder_ = std::max(lock_holder_, LockHolder::kReadsSize);
    StartBarrierIfNeeded();
  });
  const bool is_lowered = co_await LowerSize();
  // lseek holds the inode's lock, so no earlier write can still raise the inode.
  is_exact_ = is_lowered;
  co_await RaiseSize();
  ForgetEarlierSizes();
  if (is_lowered || !MayBeInflated()) co_return Status();
  // The reply to the next lseek then gives the inode its size.
  is_inflation_forbidden_ = true;
  inflated_size_ = 0;
  co_return MakeError(EIO, "lseek of file={} needs the mount at its original mount point", file_);
}

Task<std::uint64_t> KernelSize::PrepareSetattr(std::optional<pid_t> thread_id) {
  RecordInodeLock();
  RecordAppendEnd();
  co_await WaitUntilStable(LockHolder::kTruncatesPages);
  if (ShouldInflate() && !is_inflated()) StoreInflatedSize();
  if (thread_id) {
    RecordFinalReply(*thread_id, size_);
  } else {
    is_barrier_answered_ = is_barrier_running_;
    is_exact_ = true;
  }
  ForgetEarlierSizes();
  co_return size_;
}

// The kernel suspends write-back until this reply, so nothing here may wait for a dirty page.
Task<std::uint64_t> KernelSize::PrepareTruncateReply(pid_t thread_id) {
  RecordInodeLock();
  co_await WaitUntilStable(LockHolder::kTruncatesPages);
  // The kernel drops the pages past the end only if the reply has the real size.
  const bool may_inflate = !pages_.may_be_cached() && (ShouldInflate() || StaysInflated());
  // Only this reply can return to the first step without a time in which the inode is not inflated.
  constexpr std::uint64_t kRestartSize = kInflationSize + kInflationStepCount / 2 * kInflationStep;
  if (may_inflate && size_ >= kRestartSize && file_size_ < kInflationStep) {
    inflated_size_ = RecordFinalReply(thread_id, kInflationSize + file_size_);
    ForgetEarlierSizes();
    co_return size_;
  }
  const bool is_inflated = may_inflate && StoreInflatedSize();
  if (!is_inflated && is_open_) co_await StoreSize(file_size_);
  co_await WaitUntilIdle();
  const std::uint64_t real_size = is_open_ ? std::min(size_, file_size_) : file_size_;
  RecordFinalReply(thread_id, is_inflated ? size_ : real_size);
  ForgetEarlierSizes();
  co_return size_;
}

Task<std::uint64_t> KernelSize::PrepareCreateReply(pid_t thread_id) {
  co_await WaitUntilStable(LockHolder::kStoresSize);
  co_return RecordFinalReply(thread_id, size_);
}

std::uint64_t KernelSize::RecordFinalReply(pid_t thread_id, std::uint64_t size) {
  storing_thread_id_ = thread_id;
  const bool may_truncate = is_open_ && (size != size_ || !is_exact_);
  if (may_truncate) lock_holder_ = LockHolder::kTruncatesPages;
  // Only a truncate's reply has another size. LowerSize finds out when the kernel has stored it.
  is_exact_ = !is_open_ || size == size_;
  // The state of a thread outside the mount's PID namespace is unknown.
  if (thread_id == 0 && is_exact_) lock_holder_ = LockHolder::kStoresSize;
  SetSize(size);
  if (is_exact_ && !is_inflated()) inflated_size_ = 0;
  if (may_truncate) StartBarrier();
  return size;
}

std::optional<std::uint64_t> KernelSize::LimitPageRead(pid_t thread_id, Extent extent,
                                                       std::uint64_t data_size, bool is_writable) {
  const std::uint64_t limit = is_writable ? std::min(page_limit_, size_) : page_limit_;
  if (data_size == extent.size && (is_inflated() || extent.end() <= limit)) return data_size;
  has_read_last_page_ = true;
  ++last_page_read_count_;
  const bool is_shrinking =
      update_ == Update::kRefresh || (!is_exact_ && lock_holder_ != LockHolder::kNone);
  if (MayBeInflated() || is_shrinking) return std::nullopt;
  // The kernel may zero the bytes past its size at any time, and they would count as stored.
  const std::uint64_t size = std::clamp(limit, extent.offset, extent.end()) - extent.offset;
  if (data_size < size) return std::nullopt;
  if (limit == size_) reading_thread_id_ = thread_id;
  has_incomplete_page_ |= data_size > size;
  return size;
}

Task<> KernelSize::WaitForRaise(Extent extent) {
  while (pending_raise_.size != 0 && pending_raise_.offset < extent.end())
    co_await state_changed_.Wait();
}

Task<> KernelSize::RaiseSize() {
  const std::uint64_t required_size = file_size_;
  while (true) {
    co_await WaitUntilIdle();
    // A notification would make the kernel discard the reply that ends the inflation.
    if (!is_open_ && is_inflated() && !StaysInflated() && HasCloneEnded(access_.connection))
      co_return;
    const std::uint64_t size = file_size_;
    const std::uint64_t old_size = size_;
    const std::uint64_t covered_size = size < kInflationStep ? DeflateOffset(old_size) : old_size;
    if (covered_size >= std::min(required_size, size)) co_return;
    // A truncation in progress would zero the bytes past the old size of a page that is read now.
    co_await WaitUntilStable(LockHolder::kTruncatesPages);
    if (size_ != old_size) continue;
    if (!is_inflated()) {
      // A cached page has zeros past the old size.
      page_limit_ = std::max(page_limit_, size);
      co_await pages_.Update({old_size, size - old_size});
    }
    co_await WaitUntilStable(LockHolder::kTruncatesPages);
    // Otherwise the inode was lowered meanwhile.
    if (is_inflated() || page_limit_ >= size) co_await StoreSize(std::min(size, file_size_));
  }
}

Task<> KernelSize::CorrectSize() {
  const auto may_be_too_large = [this] {
    return DeflateOffset(size_) > file_size_ || (writer_count_ != 0 && !is_exact_);
  };
  if (may_be_too_large()) co_await WaitUntilStable(LockHolder::kStoresSize);
  if (may_be_too_large() && (!is_inflated() || pages_.may_be_cached() || !StoreInflatedSize())) {
    co_await LowerSize();
    StartBarrierIfNeeded();
  }
  co_await RaiseSize();
}

Task<bool> KernelSize::LowerSize() {
  has_lost_watch_ = false;
  ++deflation_count_;
  const ScopeExit end_deflation([this] { --deflation_count_; });
  TimePoint deadline = access_.loop.Now() + kKernelTimeout;
  while (true) {
    co_await WaitUntilStable(LockHolder::kStoresSize);
    page_limit_ = std::min(page_limit_, std::max(size_, file_size_));
    if (is_exact_ && size_ <= file_size_) {
      inflated_size_ = 0;
      co_return true;
    }
    const bool is_lowered = co_await TryLowerSize();
    if (is_lowered) co_return true;
    const std::optional<std::uint64_t> inode_size = co_await ReadInodeSize();
    if (!inode_size) break;
    // The kernel discards the reply during a truncate, and during an extending fallocate or copy.
    if (has_active_write()) deadline = access_.loop.Now() + kKernelTimeout;
    if (access_.loop.Now() >= deadline) co_return false;
    co_await SleepFor(access_.loop, kPollInterval);
  }
  // The mount point is gone, so the next replies have to lower the inode.
  co_await WaitUntilIdle();
  SetSize(std::min(size_, file_size_));
  is_exact_ = false;
  co_return false;
}

Task<> KernelSize::InflateForUnknownSize() {
  is_size_unknown_ = true;
  co_await WaitUntilIdle();
  if (is_inflated() || !CanInflate()) co_return;
  co_await WaitUntilStable(LockHolder::kReadsSize);
  if (!is_inflated() && CanInflate() && lock_holder_ == LockHolder::kNone) StoreInflatedSize();
}

Task<> KernelSize::InflateForLostWatch() {
  has_lost_watch_ = reader_count_ != 0;
  // Only mappings use a backing inode, and they show the padding of the last page at any size. A
  // dirty page can delay the discard for as long as a server is silent.
  if (const bool is_backing = access_.connection.cloned_descriptor >= 0;
      is_backing && std::exchange(has_read_last_page_, false)) {
    updates_.Spawn(pages_.Discard({}));
  }
  if (has_read_last_page_ && DoWritersAllowInflation()) {
    const std::uint64_t read_count = last_page_read_count_;
    // A read that waits for a silent server is left out, and is repeated.
    co_await pages_.DiscardFront({});
    if (last_page_read_count_ == read_count) has_read_last_page_ = false;
  }
  if (!pages_.may_be_cached()) has_read_last_page_ = false;
  co_await InflateForUnknownSize();
}

Task<> KernelSize::InflateUnknownInode() {
  co_await WaitUntilStable(LockHolder::kReadsSize);
  size_ = page_limit_ = 0;
  inflated_size_ = kInflationSize;
  is_exact_ = false;
  is_open_ = true;
  if (CanInflate()) StoreInflatedSize();
  co_await RaiseSize();
}

void KernelSize::RecordAppender(pid_t thread_id, bool is_synchronous) {
  // It may have set the limit after the open.
  has_limited_writer_ |= IsLimitedWriter(thread_id, O_WRONLY);
  has_unrestartable_appender_ |= !is_synchronous || thread_id == 0;
  if (has_unrestartable_appender_ || std::exchange(appender_thread_id_, thread_id) == thread_id)
    return;
  const auto check = [thread_id] { return CanRestartCalls(thread_id); };
  updates_.Spawn(RunOnExecutor(access_.loop, access_.executor, check), [this](bool can_restart) {
    has_unrestartable_appender_ |= !can_restart && writer_count_ != 0;
  });
}

Task<> KernelSize::Deflate() {
  ForbidInflation();
  co_await LowerSize();
  co_await RaiseSize();
}

void KernelSize::StartBarrierIfNeeded() {
  if (has_active_write()) return;
  if (has_barrier_failed_ && seeking_thread_id_ != 0) updates_.Spawn(InflateAfterSeek());
  if ((ShouldInflate() && !is_inflated()) || (writer_count_ != 0 && !recent_sizes_.empty()))
    StartBarrier();
}

void KernelSize::StartBarrier() {
  if (has_barrier_failed_ || std::exchange(is_barrier_running_, true)) return;
  const auto run_barrier = [inode = GetInode()] { return inode.RunBarrier(); };
  updates_.Spawn(RunOnExecutor(access_.loop, access_.executor, run_barrier), [this](bool has_run) {
    is_barrier_running_ = is_barrier_answered_ = false;
    has_barrier_failed_ = !has_run;
    if (!has_run) StartBarrierIfNeeded();
    state_changed_.NotifyAll();
  });
}

Task<> KernelSize::WaitForBarrier() {
  const TimePoint deadline = access_.loop.Now() + kKernelTimeout;
  while (is_barrier_running_ && !has_active_write() && access_.loop.Now() < deadline) {
    co_await state_changed_.WaitUntil(deadline);
  }
}

Task<> KernelSize::RunBarrierIfNeeded() {
  // A running barrier may have had its answer already.
  co_await WaitForBarrier();
  StartBarrierIfNeeded();
  co_await WaitForBarrier();
}

bool KernelSize::DoWritersAllowInflation() const {
  return (!is_inflation_forbidden_ || MayInflateDespiteAppends()) && !is_inflation_postponed_ &&
         !IsLoneWriterLimited();
}

bool KernelSize::CanInflate() const {
  return DoWritersAllowInflation() && !has_read_last_page_ && deflation_count_ == 0 &&
         file_size_ < kInflationStep;
}

void KernelSize::SetSize(std::uint64_t size) {
  page_limit_ = size < size_ ? size : std::max(page_limit_, size);
  RecordRecentSize(std::exchange(size_, size));
}

void KernelSize::RecordRecentSize(std::uint64_t size) {
  if (writer_count_ == 0 || size == size_ || IsInflatedOffset(size)) return;
  has_unrecorded_sizes_ |= recent_sizes_.size() >= kMaxRecentSizeCount;
  if (!has_unrecorded_sizes_) recent_sizes_.insert(size);
}

void KernelSize::ForgetEarlierSizes() {
  if (!is_exact_ && has_active_write()) return;
  recent_sizes_.clear();
  has_unrecorded_sizes_ = false;
}

Task<> KernelSize::WaitUntilStable(LockHolder stage) {
  const TimePoint deadline = access_.loop.Now() + kKernelTimeout;
  while (true) {
    co_await WaitUntilIdle();
    const bool may_raise = stage != LockHolder::kStoresSize;
    if (storing_thread_id_ == 0 && may_raise) std::swap(storing_thread_id_, reading_thread_id_);
    if (const pid_t thread_id = std::exchange(storing_thread_id_, 0)) {
      Task<bool> update = RunUpdate(Update::kRaise, std::nullopt, [thread_id] {
        WaitUntilReplyIsProcessed(thread_id);
        return true;
      });
      co_await update;
      continue;
    }
    const bool needs_barrier =
        (lock_holder_ >= stage && !has_barrier_failed_) || is_barrier_answered_;
    const bool is_truncating = truncation_count_ != 0 && may_raise;
    if ((!needs_barrier && !is_truncating) || access_.loop.Now() >= deadline) co_return;
    if (needs_barrier) StartBarrier();
    co_await state_changed_.WaitUntil(deadline);
  }
}

bool KernelSize::StoreInflatedSize() {
  const std::uint64_t old_size = std::max(inflated_size_, is_inflated() ? size_ : kInflationSize);
  was_inflated_ = true;
  std::uint64_t size = old_size - DeflateOffset(old_size) + file_size_;
  if (size < old_size || (MayBeInflated() && !is_exact_)) size += kInflationStep;
  if (!IsInflatedOffset(size) || size < size_ || file_size_ >= kInflationStep) return false;
  if (size != size_ && !GetInode().RaiseInflatedSize(size)) {
    spdlog::warn("cannot inflate the kernel's size of file={}", file_);
  }
  SetSize(size);
  inflated_size_ = size;
  is_exact_ = true;
  return true;
}

Task<> KernelSize::StoreSize(std::uint64_t size) {
  if (is_inflated() && size < kInflationStep) {
    // With a larger size, it needs no further step.
    is_exact_ = true;
    if (size > DeflateOffset(size_)) StoreInflatedSize();
    co_return;
  }
  if (size <= size_) co_return;
  const Extent added{size_, size - size_};
  SetSize(size);
  pending_raise_ = added;
  const auto raise_size = [inode = GetInode(), size] {
    return inode.DiscardPendingReplies() && inode.RaiseSize(size);
  };
  Task<bool> update = RunUpdate(Update::kRaise, size, raise_size, [this, added](bool is_raised) {
    pending_raise_ = {};
    if (!is_raised) spdlog::warn("cannot raise the kernel's size of file={}", file_);
    if (std::exchange(has_incomplete_page_, false)) updates_.Spawn(pages_.Update(added));
  });
  co_await update;
}

Task<bool> KernelSize::TryLowerSize() {
  const std::uint64_t old_size = size_;
  const std::uint64_t size = std::min(size_, file_size_);
  // A write whose thread has not processed its reply yet may raise the inode again.
  const bool becomes_exact = writer_count_ == 0 || DeflateOffset(old_size) <= size;
  SetSize(size);
  page_limit_ = size;
  const auto refresh = [inode = GetInode(), size] { return inode.Refresh(size); };
  return RunUpdate(Update::kRefresh, size, refresh, [=, this](bool is_lowered) {
    if (!is_lowered) return SetSize(old_size);
    inflated_size_ = 0;
    is_exact_ = becomes_exact;
  });
}

Task<> KernelSize::InflateAfterSeek() {
  // The reply to the seek must be sent first.
  co_await YieldToLoop(access_.loop);
  const auto should_inflate = [this] {
    return writer_count_ == 0 && ShouldInflate() && !is_inflated() && truncation_count_ == 0 &&
           lock_holder_ <= LockHolder::kReadsSize;
  };
  if (update_ != Update::kNone || seeking_thread_id_ == 0 || !should_inflate()) co_return;
  const auto wait_for_thread = [thread_id = seeking_thread_id_] {
    WaitUntilReplyIsProcessed(thread_id);
    return true;
  };
  // A later seek waits for this update.
  Task<bool> update = RunUpdate(Update::kRaise, std::nullopt, wait_for_thread, [=, this](bool) {
    if (!should_inflate()) return;
    seeking_thread_id_ = 0;
    lock_holder_ = LockHolder::kNone;
    StoreInflatedSize();
  });
  co_await update;
}

Task<bool> KernelSize::RunUpdate(Update kind, std::optional<std::uint64_t> expected_size,
                                 Function<bool()> update, Function<void(bool)> on_end) {
  update_ = kind;
  const bool may_truncate = kind == Update::kRefresh && expected_size;
  if (may_truncate) ++truncation_count_;
  const Promise<bool> result(access_.loop);
  updates_.Spawn(RunOnExecutor(access_.loop, access_.executor, std::move(update)),
                 [this, may_truncate, result](bool is_updated) {
                   if (may_truncate) --truncation_count_;
                   result.Set(is_updated);
                   state_changed_.NotifyAll();
                 });
  const Promise<bool> done(access_.loop);
  updates_.Spawn(WaitForUpdate(result, expected_size),
                 [this, done, on_end = std::move(on_end)](bool is_updated) {
                   update_ = Update::kNone;
                   if (on_end) on_end(is_updated);
                   done.Set(is_updated);
                   state_changed_.NotifyAll();
                 });
  return done.Wait();
}

Task<bool> KernelSize::WaitForUpdate(Promise<bool> result,
                                     std::optional<std::uint64_t> expected_size) {
  for (Duration interval = kFirstSizeCheckDelay; expected_size;
       interval = std::min(2 * interval, kKernelTimeout)) {
    const std::optional<bool> is_updated = co_await result.WaitUntil(access_.loop.Now() + interval);
    if (is_updated) co_return *is_updated;
    const std::optional<std::uint64_t> size = co_await ReadInodeSize();
    // Without the mount point only a raise runs, and it sets the size before it locks a page.
    if (size == expected_size || (!size && interval == kKernelTimeout)) co_return true;
  }
  co_return co_await result.Wait();
}

Task<std::optional<std::uint64_t>> KernelSize::ReadInodeSize() const {
  return RunOnExecutor(access_.loop, access_.executor,
                       [inode = GetInode()] { return inode.ReadSize(); });
}

}  // namespace stripeflow::mount
