#pragma once

#include <list>
#include <memory>

#include "fuse/inodes/kernel_inode.h"
#include "fuse/pages/kernel_pages.h"

namespace stripeflow::mount {

class FileNode;

// Some kernels serve splice from the pages of the front inode. A store to a mapping sends no
// request, so it would leave those outdated, and the mapped pages may be pinned, so they must stay.
// But a store waits for the write-back of its page. So this class starts such a write-back, and
// delays its reply for as long as the front inode has the page (journal/splice-of-mapped-pages.md).
class StoreBlocker {
 public:
  // Stores to `extent` wait until it is destroyed, or until `deadline`.
  struct Block {
    Extent extent;
    TimePoint deadline;
  };
  using BlockPtr = std::shared_ptr<Block>;

  StoreBlocker(const KernelAccess& access, FileNode& node);

  // Await it before each attempt to read `extent` for the front inode. The file then has all
  // earlier stores. The result is null if no page is writable, or after `timeout`.
  Task<Result<BlockPtr>> BlockStores(Extent extent, Duration timeout);
  // Whether no store to `extent` has been possible since BlockStores returned `block`.
  bool AreStoresBlocked(Extent extent, const BlockPtr& block) const;
  // Call it after the reply. The block lasts until `thread_id` has taken the pages, and the front
  // inode has dropped them.
  void FinishRead(BlockPtr block, pid_t thread_id);

  // Await it before the reply to a write-back.
  Task<> DelayWriteBack(Extent extent);

 private:
  // Spans the pages of `extent` that a mapping can store to without a request.
  Extent FindWritablePages(Extent extent) const;
  bool HasDelayedWriteBacks(Extent extent) const;
  Task<> DropFrontPages(BlockPtr block, pid_t thread_id);

  KernelAccess access_;
  FileNode& node_;
  std::list<Block> blocks_;
  std::multimap<std::uint64_t, std::uint64_t> delayed_ends_;  // Of write-backs, by offset.
  Condition state_changed_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
