#pragma once

#include <cstdint>
#include <limits>

#include "base/async.h"
#include "base/executor.h"
#include "fuse/kernel_inode.h"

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
class KernelSize {
 public:
  KernelSize(const KernelAccess& access, FileId file);

  // For a file that this mount is creating.
  void RecordEmptyInode() { upper_bound_ = 0; }
  // Call one of these before each reply that carries the size or can extend the inode.
  void RecordReply(std::uint64_t size);
  void RecordSetattrReply(std::uint64_t size, pid_t thread_id);
  void RecordExtension(std::uint64_t end_offset);
  void RecordShortRead(std::uint64_t end_offset);
  // For a change that the kernel must see even if writes keep discarding the replies that carry it.
  void RequestRefresh() { needs_refresh_ = true; }

  // Whether `thread_id` is the thread that refreshes the inode. Its getattr needs only RecordReply.
  bool IsRefreshThread(pid_t thread_id) const;
  // Await it before choosing the size of any other getattr or setattr reply, and do not suspend
  // between that and the next call on this object.
  Task<> WaitUntilIdle();
  // Makes the inode's size at least `size`.
  Task<> PrepareStat(std::uint64_t size, bool is_open);
  // Makes the inode's size `size` or a newer one. `thread_id` is in lseek.
  Task<> PrepareSeek(std::uint64_t size, pid_t thread_id);
  // Await it before the reply to a write of `thread_id`.
  Task<> PrepareWriteReply(std::uint64_t end_offset, pid_t thread_id);

 private:
  static constexpr std::uint64_t kUnknown = std::numeric_limits<std::uint64_t>::max();

  // `update` runs to its end even if the returned task is cancelled.
  Task<> RunUpdate(Function<bool()> update);

  KernelAccess access_;
  FileId file_;
  // The kernel may still have the inode from before this object existed.
  std::uint64_t lower_bound_ = 0;
  std::uint64_t upper_bound_ = kUnknown;
  pid_t setattr_thread_id_ = 0;  // It may not have processed its reply yet.
  bool needs_refresh_ = false;
  bool is_updating_ = false;
  bool is_refreshing_ = false;  // The update in progress makes getattr requests.
  Condition update_ended_;
  TaskScope updates_;
};

}  // namespace stripeflow::mount
