#pragma once

#include <cstdint>
#include <limits>

#include "base/async.h"
#include "base/executor.h"
#include "base/result.h"
#include "fuse/kernel_inode.h"
#include "mount_protocol/inflated_size.h"

namespace stripeflow::mount {

// What the mount can do to the kernel from one shard.
struct KernelAccess {
  EventLoop& loop;
  Executor& executor;
  const KernelConnection& connection;
};

// Keeps the size in the kernel's inode of one file from giving a wrong answer. A correct getattr
// reply is not enough (journal/kernel-size.md):
//
// - The kernel discards the reply if the inode has changed since the request, or during a truncate.
// - lseek with SEEK_END then uses the inode's size.
// - During an extending truncate or fallocate, stat returns at most the inode's size. The mount
//   learns of such a call too late, so every stat must expect one.
//
// This class tracks bounds on that size, which include the replies that the kernel has yet to
// process, and corrects the inode before a reply whose size the bounds do not guarantee.
//
// The kernel also runs the writes that end past the inode's size one at a time. So while several
// threads write, the inode is *inflated*: its size is the file's size plus kInflationSize.
class KernelSize {
 public:
  KernelSize(const KernelAccess& access, FileId file);

  std::uint64_t lower_bound() const { return lower_bound_; }

  // For a file that this mount is creating.
  void RecordEmptyInode() { upper_bound_ = 0; }
  // Call one of these before each reply that carries the size or can extend the inode.
  void RecordReply(std::uint64_t size);
  void RecordSetattrReply(std::uint64_t size, pid_t thread_id);
  void RecordExtension(std::uint64_t end_offset);
  // For a change that the kernel must see even if writes keep discarding the replies that carry it.
  void RequestRefresh() { needs_refresh_ = true; }

  // Whether `thread_id` is the thread that refreshes the inode. Its getattr needs only RecordReply.
  static bool IsRefreshThread(pid_t thread_id);
  // Await it before choosing the size of any other getattr or setattr reply, and do not suspend
  // between that and the next call on this object.
  Task<> WaitUntilIdle();
  // Makes the inode's size at least `size`, not counting its inflation.
  Task<> PrepareStat(std::uint64_t size, bool is_open);
  // Makes the inode's size `size` or a newer one. `thread_id` is in lseek. Fails if it cannot, and
  // the inode may be inflated.
  Task<Status> PrepareSeek(std::uint64_t size, pid_t thread_id);
  // Await it before the reply to a write of `thread_id`. `file_size` includes that write, and
  // may grow meanwhile.
  Task<> PrepareWriteReply(std::uint64_t end_offset, const std::uint64_t& file_size,
                           pid_t thread_id);
  // Await it before the reply to a read of the page cache that ends with the file, at `end_offset`.
  Task<> PrepareShortPageRead(std::uint64_t end_offset, pid_t thread_id);

  // Inflates the inode of a file that has `size` bytes, unless that is forbidden.
  Task<> Inflate(std::uint64_t size);
  // The offset after an append comes from the inode's size, so this forbids inflation. Returns
  // false if the kernel must first look the file up again.
  bool PrepareAppend();
  // Call it when the file is no longer open.
  void AllowInflation() { is_inflation_forbidden_ = false; }
  // Whether replies should leave the inode inflated.
  bool is_inflated() const { return IsInflatedOffset(lower_bound_) && !is_inflation_forbidden_; }
  // Makes the kernel use the getattr reply that follows for its caller only.
  void DiscardPendingReplies() const { GetInode().DiscardPendingReplies(); }
  // Whether the kernel computed `offset` from the size of the inflated inode.
  bool IsInflatedOffset(std::uint64_t offset) const {
    return was_inflated_ && stripeflow::IsInflatedOffset(offset);
  }
  // Returns what the kernel would have computed without inflation.
  std::uint64_t DeflateOffset(std::uint64_t offset) const {
    return IsInflatedOffset(offset) ? offset - kInflationSize : offset;
  }

 private:
  enum class Update : std::uint8_t { kNone, kRaise, kInflation, kRefresh };

  static constexpr std::uint64_t kUnknown = std::numeric_limits<std::uint64_t>::max();

  KernelInode GetInode() const { return {access_.connection, file_}; }
  // `update` runs to its end even if the returned task is cancelled.
  Task<> RunUpdate(Update kind, Function<bool()> update);

  KernelAccess access_;
  FileId file_;
  // The kernel may still have the inode from before this object existed.
  std::uint64_t lower_bound_ = 0;
  std::uint64_t upper_bound_ = kUnknown;
  // The last thread in setattr or lseek. It may not have processed its reply yet.
  pid_t last_thread_id_ = 0;
  bool is_seeking_ = false;
  bool was_inflated_ = false;     // At any time.
  bool may_be_inflated_ = false;  // Cleared by an lseek or an append.
  bool is_inflation_forbidden_ = false;
  bool needs_refresh_ = false;
  Update update_ = Update::kNone;
  std::size_t lowering_count_ = 0;  // The calls of PrepareShortPageRead in progress.
  Condition update_ended_;
  TaskScope updates_;
};

}  // namespace stripeflow::mount
