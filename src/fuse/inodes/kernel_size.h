#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "base/result.h"
#include "fuse/inodes/inflated_size.h"
#include "fuse/pages/kernel_pages.h"

namespace stripeflow::mount {

// Controls the size in the kernel's inode of one file. Without a request, the kernel uses that size
// as the offset of an append, and as the end of mappings, copies and write-back.
//
// A thread whose reply has another size than the inode later truncates the page cache at that size,
// with any stores and at a time that the mount cannot observe. So while the file is open, only a
// truncate's reply changes the size. This class makes all other changes, one at a time, and before
// the reply to the request that causes them (journal/bugs/replies-truncate-mapped-pages.md).
//
// While the file is open, the inode is *inflated*: its size is far above the file's. The offset of
// a request then shows whether it is an append, no read ends early even while the mount is paused,
// and the kernel does not run extending writes one at a time. SEEK_END ends the inflation until the
// next write or barrier (KernelInode::RunBarrier). Appends end it until the last writer's close,
// and a cached last page until the last close.
class KernelSize {
 public:
  // Held while a write is in progress. It may be destroyed on any thread.
  using WriteToken = std::shared_ptr<const void>;

  // `file_size` is the latest size that the mount knows. It and `pages` outlive this object.
  KernelSize(const KernelAccess& access, FileId file, const std::uint64_t& file_size,
             KernelPages& pages);

  // The inode's size, once the update in progress has ended.
  std::uint64_t size() const { return size_; }
  std::size_t writer_count() const { return writer_count_; }
  bool has_active_write() const { return write_token_.use_count() > 1; }
  bool is_inflated() const { return IsInflatedOffset(size_); }
  bool MayBeInflated() const { return inflated_size_ != 0; }
  bool StaysInflated() const {
    return is_inflated() && !is_inflation_forbidden_ && (NeedsInflation() || is_size_unknown_);
  }
  // See InflateForLostWatch. LowerSize ends that state.
  bool MayInflateDespiteAppends() const {
    return has_lost_watch_ && is_inflation_forbidden_ && !has_unrestartable_appender_ &&
           !has_limited_writer_;
  }
  // Whether the file is open, and its inode may be larger than its handles allow.
  bool NeedsDeflation() const;
  // Whether the kernel computed `offset` from the size of the inflated inode.
  bool IsInflatedOffset(std::uint64_t offset) const {
    return was_inflated_ && stripeflow::IsInflatedOffset(offset);
  }
  // Returns what the kernel would have computed without inflation.
  std::uint64_t DeflateOffset(std::uint64_t offset) const {
    return IsInflatedOffset(offset) ? (offset - kInflationSize) % kInflationStep : offset;
  }
  // Whether the holder of the inode's lock may have computed `offset` from the inode's size.
  bool MayBeInodeSize(std::uint64_t offset) const;

  // Whether a write of `extent` may have been past the inode's size, as an append is.
  bool MayExtendInode(Extent extent) const;
  // Whether a request that holds the inode's lock would change this object.
  bool NeedsLockHolder() const;

  // The kernel checks the offset of an append against RLIMIT_FSIZE.
  static bool IsLimitedWriter(pid_t thread_id, int flags);
  // Call it first for each open.
  void RecordOpener(bool is_limited_writer) { has_limited_writer_ |= is_limited_writer; }
  // Returns the size for the reply to the request that creates a file.
  static std::uint64_t ChooseInitialSize(int flags, bool is_limited_writer);
  // Call it with that size, before AddHandle.
  void RecordCreate(std::uint64_t size);
  // `flags` are those of open(2).
  void AddHandle(int flags);
  void RemoveHandle(int flags);
  void RecordLastClose();
  // Await it between AddHandle and the reply.
  Task<> PrepareOpen(int flags);

  // Call it for a request that holds the inode's lock.
  void RecordInodeLock();
  WriteToken BeginWrite() const { return write_token_; }
  // Await it before the reply to a write or fallocate request, once `file_size` includes it.
  // `extent` is the changed range, if any. `append_end` is the kernel's end of a write that may be
  // an append. Without `holds_lock`, another call may be using the inode's size.
  Task<> PrepareWriteReply(std::optional<Extent> extent,
                           std::optional<std::uint64_t> append_end = std::nullopt,
                           bool holds_lock = true);
  // The same for a write that the kernel does not see.
  Task<> PrepareIoctlWriteReply(std::optional<Extent> extent);
  // Call it as soon as a request that may be an append is stored, before its lock can become idle.
  void RecordAppendRequest(std::uint64_t size);
  // Whether the latest append may get further requests.
  bool may_append_continue() const { return may_append_continue_; }
  // The same, but it starts a barrier to find out, and returns false if barriers fail.
  bool CheckAppendMayContinue();
  // Other hosts do not wait for an inflated inode to get their extensions. So if an append of
  // unknown size has an inflated `kernel_offset`, this moves the offset of all later calls.
  void SeparateNextAppend(std::uint64_t kernel_offset);
  // False if the inode was already larger than the latest append's end at its reply.
  bool may_append_start_at_last_end() const { return may_append_start_at_last_end_; }
  void RecordAppendEnd() { may_append_continue_ = false; }
  // After the reply to copy_file_range, its thread truncates the pages of the target range.
  void RecordCopyReply() { lock_holder_ = LockHolder::kTruncatesPages; }
  // Await it before refusing a write or truncate that may have come from the inode's size, so that
  // the call is not refused again.
  Task<> PrepareRetry(bool holds_lock = true);

  // For a change that the kernel must see even if writes keep discarding the replies that carry it.
  void RequestRefresh() { needs_refresh_ = true; }
  // Gives the inode the mode and owner that the mount knows. Returns false if that has failed.
  Task<bool> RefreshAttributes();
  // Await it before a lookup or getattr reply, except for a thread of the mount.
  Task<> WaitUntilIdle();
  // Call it directly before such a reply, with its size.
  void PrepareAttributeReply(std::uint64_t size);
  // Makes the kernel use the lookup or getattr reply that follows for its caller only.
  void DiscardPendingReplies() const { GetInode().DiscardPendingReplies(); }
  // Without the mount point, the inode is reached through that thread's descriptor.
  void RecordReader(pid_t thread_id) { reader_thread_id_ = thread_id; }
  // Gives the inode the file's size for an lseek. Fails if it cannot, and the inode may be
  // inflated.
  Task<Status> PrepareSeek(pid_t thread_id);
  // The kernel never discards the reply to a setattr, link or create. These return the size for
  // such a reply to `thread_id`, which must follow at once.
  Task<std::uint64_t> PrepareSetattr(std::optional<pid_t> thread_id);  // Nullopt for a barrier.
  Task<std::uint64_t> PrepareTruncateReply(pid_t thread_id);
  Task<std::uint64_t> PrepareCreateReply(pid_t thread_id);

  // A read of `extent` by `thread_id` for the page cache has returned `data_size` bytes. Returns
  // how many of them the reply has, or nullopt if the inode is larger than they say, since it would
  // then show zeros. The kernel zeroes the bytes past the inode's size in each write-back, so
  // `is_writable` pages get none of a coming raise. Await WaitForRaise directly before for those.
  std::optional<std::uint64_t> LimitPageRead(pid_t thread_id, Extent extent,
                                             std::uint64_t data_size, bool is_writable);
  // Returns when the inode has the part of size() that is in `extent`. It waits for no page.
  Task<> WaitForRaise(Extent extent);

  // Makes the inode's size at least that of the file, not counting its inflation.
  Task<> RaiseSize();
  // Makes it that of the file, which may have shrunk.
  Task<> CorrectSize();
  // Ends the inflation, and makes the inode's size at most that of the file. It waits for no page.
  // Returns false if that has failed.
  Task<bool> LowerSize();

  // Inflates the inode, unless that is forbidden, so that no read ends at an outdated size.
  Task<> InflateForUnknownSize();
  // The same, but it first drops a cached last page, which would forbid that. If the file is open
  // for reading, appends do not forbid it either, provided that the mount can restart them.
  Task<> InflateForLostWatch();
  // The same for an inode without pages in use, of which nothing is known. It counts as an open.
  Task<> InflateUnknownInode();
  void RecordKnownSize() { is_size_unknown_ = false; }
  // The file offset after an append comes from the inode's size, so this forbids inflation.
  void ForbidInflation() { is_inflation_forbidden_ = true; }
  // Call it for each open with O_APPEND, and for each append that may move the file offset.
  void RecordAppender(pid_t thread_id, bool is_synchronous);
  // Forbids inflation, and gives the inode the file's size.
  Task<> Deflate();

  // Starts a barrier if the inode should be inflated and is not, or has had other sizes since the
  // last one. It does not while a write is in progress: the barrier would wait for that write, and
  // every later write for the barrier.
  void StartBarrierIfNeeded();
  void StartBarrier();
  Task<> WaitForBarrier();
  // Until a barrier, an asynchronous write at an earlier size of the inode may be an append.
  Task<> RunBarrierIfNeeded();
  // Whether the inode has such sizes, although the host is not known to append.
  bool HasAmbiguousSizes() const { return !recent_sizes_.empty() && !is_inflation_forbidden_; }

 private:
  enum class Update : std::uint8_t { kNone, kRaise, kRefresh };
  // What a thread that has its reply may still do before it releases the inode's lock.
  enum class LockHolder : std::uint8_t { kNone, kReadsSize, kTruncatesPages, kStoresSize };

  KernelInode GetInode() const { return {access_.connection, file_, reader_thread_id_}; }
  // Without the hidden mount, the inflation may be impossible to end.
  bool NeedsInflation() const { return writer_count_ != 0 || hidden_mount_ != nullptr; }
  // Several writers must not wait for each other, whatever their limits are.
  bool IsLoneWriterLimited() const { return has_limited_writer_ && writer_count_ == 1; }
  bool DoWritersAllowInflation() const;
  bool CanInflate() const;
  bool ShouldInflate() const { return NeedsInflation() && CanInflate(); }
  void SetSize(std::uint64_t size);
  void RecordRecentSize(std::uint64_t size);
  void ForgetEarlierSizes();
  std::uint64_t RecordFinalReply(pid_t thread_id, std::uint64_t size);

  // Returns when the size may change: no update is in progress, and no thread is still at `stage`
  // or an earlier one.
  Task<> WaitUntilStable(LockHolder stage);
  // These need a stable size. The first returns false if the inflated size cannot grow further.
  bool StoreInflatedSize();
  Task<> StoreSize(std::uint64_t size);
  Task<bool> TryLowerSize();
  // For a read-only mount, on which barriers fail.
  Task<> InflateAfterSeek();
  // Runs `update` on the executor, even if the returned task is cancelled. The task ends as soon as
  // the inode has `expected_size`, since `update` may then wait for a locked page.
  Task<bool> RunUpdate(Update kind, std::optional<std::uint64_t> expected_size,
                       Function<bool()> update, Function<void(bool)> on_end = nullptr);
  Task<bool> WaitForUpdate(Promise<bool> result, std::optional<std::uint64_t> expected_size);
  Task<std::optional<std::uint64_t>> ReadInodeSize() const;

  KernelAccess access_;
  FileId file_;
  pid_t reader_thread_id_ = 0;
  const std::uint64_t& file_size_;
  KernelPages& pages_;
  std::uint64_t size_ = 0;
  // Otherwise the inode may be larger: the kernel may have it from before this object existed, or
  // may have discarded a reply.
  bool is_exact_ = false;
  std::uint64_t inflated_size_ = 0;  // The latest, or 0 if the inode is certainly not inflated.
  std::uint64_t page_limit_ = 0;  // Where cached pages end: `size_`, or the size of a coming raise.
  Extent pending_raise_;          // The bytes that `size_` includes, and the inode may not yet.
  // The other sizes that the holder of the inode's lock may have seen, apart from inflated ones.
  std::set<std::uint64_t> recent_sizes_;
  bool has_unrecorded_sizes_ = false;
  pid_t storing_thread_id_ = 0;  // A thread that may not have stored the size in its reply yet.
  pid_t reading_thread_id_ = 0;  // One that has the last page, and may not have read the size yet.
  pid_t seeking_thread_id_ = 0;  // The same for the latest SEEK_END.
  LockHolder lock_holder_ = LockHolder::kNone;
  std::size_t truncation_count_ = 0;  // The updates that may still truncate pages.
  std::size_t deflation_count_ = 0;   // The calls in progress that must not see an inflation.
  std::shared_ptr<const void> hidden_mount_;  // Held while the front inode is open.
  pid_t appender_thread_id_ = 0;
  std::size_t reader_count_ = 0;
  std::size_t writer_count_ = 0;
  WriteToken write_token_ = std::make_shared<char>();
  bool is_open_ = false;
  bool was_inflated_ = false;  // At any time.
  bool is_inflation_forbidden_ = false;
  bool has_limited_writer_ = false;
  bool has_unrestartable_appender_ = false;
  bool may_append_continue_ = false;
  bool may_append_start_at_last_end_ = false;
  bool has_read_last_page_ = false;
  std::uint64_t last_page_read_count_ = 0;
  bool has_incomplete_page_ = false;  // LimitPageRead has left out bytes of the file.
  // Until the next write, which may be an append that cannot be restarted: fdopen sets O_APPEND and
  // then seeks to the end.
  bool is_inflation_postponed_ = false;
  bool is_size_unknown_ = false;
  bool has_lost_watch_ = false;  // From InflateForLostWatch until the next deflation.
  bool needs_refresh_ = false;
  bool is_barrier_running_ = false;
  bool is_barrier_answered_ = false;
  bool has_barrier_failed_ = false;  // Since the last close.
  Update update_ = Update::kNone;
  Condition state_changed_;
  TaskScope updates_;
};

}  // namespace stripeflow::mount
