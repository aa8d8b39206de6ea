#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <optional>

#include "base/async.h"
#include "base/executor.h"
#include "base/result.h"
#include "fuse/append_filter.h"
#include "fuse/kernel_inode.h"
#include "mount_protocol/inflated_size.h"

namespace stripeflow::mount {

// What the mount can do to the kernel from one shard.
struct KernelAccess {
  EventLoop& loop;
  Executor& executor;
  const KernelConnection& connection;
};

// Keeps the size in the kernel's inode of one file, and its cached pages, from giving a wrong
// answer. A correct getattr reply is not enough (journal/kernel-size.md):
//
// - The kernel discards the reply if the inode has changed since the request, or during a truncate.
// - lseek with SEEK_END then uses the inode's size.
// - During an extending truncate or fallocate, stat returns at most the inode's size. The mount
//   learns of such a call too late, so every stat must expect one.
//
// This class tracks bounds on that size, which include the replies that the kernel has yet to
// process, and corrects the inode before a reply whose size the bounds do not guarantee.
//
// While the file is open for writing, the inode is *inflated*: its size is the file's size plus
// kInflationSize. The offset of a request then shows whether it is an append, no read ends early,
// and the kernel does not run extending writes one at a time. SEEK_END ends the inflation until the
// next barrier (KernelInode::RunBarrier). Appends and the page cache end it until the last close.
class KernelSize {
 public:
  // Held while a write is in progress. It may be destroyed on any thread.
  using WriteToken = std::shared_ptr<const void>;

  // `file_size` is the latest size that the mount knows, and outlives this object.
  KernelSize(const KernelAccess& access, FileId file, const std::uint64_t& file_size);

  std::uint64_t lower_bound() const { return lower_bound_; }
  std::uint64_t upper_bound() const { return upper_bound_; }
  const AppendFilter& append_filter() const { return append_filter_; }
  bool has_cached_pages() const { return page_read_count_ != discarded_page_read_count_; }
  std::size_t writer_count() const { return writer_count_; }
  bool has_active_write() const { return write_token_.use_count() > 1; }
  bool is_inflated() const { return IsInflatedOffset(lower_bound_) && !is_inflation_forbidden_; }
  bool MayBeInflated() const { return was_inflated_ && upper_bound_ >= kInflationSize; }
  // Whether attributes that the kernel receives now should leave its inode inflated.
  bool StaysInflated() const { return is_inflated() && (writer_count_ != 0 || is_size_unknown_); }
  // The size for a reply that the kernel should store.
  std::uint64_t GetInodeSize() const { return StaysInflated() ? lower_bound_ : file_size_; }
  // Whether the kernel computed `offset` from the size of the inflated inode.
  bool IsInflatedOffset(std::uint64_t offset) const {
    return was_inflated_ && stripeflow::IsInflatedOffset(offset);
  }
  // Returns what the kernel would have computed without inflation.
  std::uint64_t DeflateOffset(std::uint64_t offset) const {
    return IsInflatedOffset(offset) ? offset - kInflationSize : offset;
  }

  // For a file that this mount is creating, before AddWriter. Returns the size for the reply.
  std::uint64_t PrepareCreate(bool is_for_writing);
  // Count the handles that are open for writing.
  void AddWriter();
  void RemoveWriter() { --writer_count_; }
  void RecordLastClose();
  WriteToken BeginWrite() const { return write_token_; }
  void EndWrite(WriteToken token);

  // Call it before each getattr or lookup reply that the kernel may store.
  void RecordReply(std::uint64_t size);
  void RecordPageRead() { ++page_read_count_; }
  // For a change that the kernel must see even if writes keep discarding the replies that carry it.
  void RequestRefresh() { needs_refresh_ = true; }
  // Makes the kernel use the getattr reply that follows for its caller only.
  void DiscardPendingReplies() const { GetInode().DiscardPendingReplies(); }

  // Await it before choosing the size of a getattr reply, except for a thread of the mount, and do
  // not suspend between that and the next call on this object.
  Task<> WaitUntilIdle();
  // Makes the inode's size at least `size`, not counting its inflation.
  Task<> RaiseSize(std::uint64_t size);
  // Makes the inode's size that of the file, which may have shrunk.
  Task<> CorrectSize();
  // Makes the inode's size `size` or a newer one. `thread_id` is in lseek. Fails if it cannot, and
  // the inode may be inflated.
  Task<Status> PrepareSeek(std::uint64_t size, pid_t thread_id);
  // Returns the size for the reply to the setattr of `thread_id`, which must follow at once.
  Task<std::uint64_t> PrepareSetattr(pid_t thread_id);
  // Await it before the reply to a write or fallocate request, once `file_size` includes it.
  Task<> PrepareWriteReply(Extent extent);
  // The same for a write that the kernel does not see.
  Task<> PrepareIoctlWriteReply(Extent extent);
  // Await it before refusing a write of `extent`, or a truncate, that may have come from the
  // inode's size. The call is not refused again for the same data.
  Task<> PrepareWriteRetry(Extent extent);
  Task<> PrepareTruncateRetry();
  // Call it for a read of the page cache that ends with the file, at `end_offset`. If it returns
  // true, update `file_size` and await LowerForPageRead before the reply.
  bool RecordShortPageRead(std::uint64_t end_offset);
  Task<> LowerForPageRead(std::uint64_t end_offset);
  // Drops all cached pages.
  Task<> DiscardPages();

  // Inflates the inode, unless that is forbidden, so that no read ends at an outdated size.
  Task<> InflateForUnknownSize();
  void RecordKnownSize() { is_size_unknown_ = false; }
  // The file offset after an append comes from the inode's size, so this forbids inflation.
  void ForbidInflation() { is_inflation_forbidden_ = true; }
  // Forbids inflation, and gives the inode the file's size.
  Task<> Deflate();

  // Starts a barrier if the inode should be inflated and is not, or the reverse, or if the append
  // filter is outdated. It does not while a write is in progress: the barrier would wait for that
  // write, and every later write for the barrier.
  void StartBarrierIfNeeded();
  Task<> WaitForBarrier();

 private:
  enum class Update : std::uint8_t { kNone, kRaise, kRefresh };
  enum class Outcome : std::uint8_t { kUpdated, kOnlyRaised, kFailed };

  static constexpr std::uint64_t kUnknown = std::numeric_limits<std::uint64_t>::max();

  KernelInode GetInode() const { return {access_.connection, file_}; }
  bool ShouldInflate() const { return writer_count_ != 0 && CanInflate(); }
  bool CanInflate() const {
    return !is_inflation_forbidden_ && !is_inflation_postponed_ && file_size_ <= kMaxInflatableSize;
  }
  bool HasWrongInflation() const;
  // No reply to an lseek may be pending.
  void RaiseInflatedSize(std::uint64_t size);
  void ForgetBounds();
  Task<> Refresh(std::uint64_t size);
  Task<> DiscardWrittenPages(Extent extent);
  // `update` runs to its end even if the returned task is cancelled.
  Task<> RunUpdate(Update kind, Function<Outcome()> update);

  KernelAccess access_;
  FileId file_;
  const std::uint64_t& file_size_;
  // The kernel may still have the inode from before this object existed.
  std::uint64_t lower_bound_ = 0;
  std::uint64_t upper_bound_ = kUnknown;
  AppendFilter append_filter_;
  // The last thread in setattr or lseek, if it may not have processed its reply yet.
  std::optional<pid_t> last_thread_id_;
  std::size_t writer_count_ = 0;
  WriteToken write_token_ = std::make_shared<char>();
  std::uint64_t page_read_count_ = 0;
  std::uint64_t discarded_page_read_count_ = 0;
  bool is_seeking_ = false;
  bool was_inflated_ = false;  // At any time.
  bool is_inflation_forbidden_ = false;
  // Until the next write, which may be an append that cannot be restarted: fdopen sets O_APPEND and
  // then seeks to the end.
  bool is_inflation_postponed_ = false;
  bool is_size_unknown_ = false;
  bool needs_refresh_ = false;
  bool is_barrier_running_ = false;
  bool has_barrier_failed_ = false;  // Since the last close.
  Update update_ = Update::kNone;
  std::size_t lowering_count_ = 0;  // The calls of LowerForPageRead in progress.
  Condition update_ended_;
  TaskScope updates_;
};

}  // namespace stripeflow::mount
