#pragma once

#include <map>

#include "base/async.h"
#include "base/scope_exit.h"
#include "fuse/kernel_inode.h"

namespace stripeflow::mount {

// The kernel's cached pages of one file, which mappings and splice use.
class KernelPages {
 public:
  KernelPages(const KernelAccess& access, FileId file);

  // Also true while a page is being read.
  bool may_be_cached() const { return read_count_ != discarded_read_count_; }
  void RecordRead() { ++read_count_; }
  // The next open drops all pages.
  void RecordLastClose() { discarded_read_count_ = read_count_; }

  // Writes back and drops the pages of `extent`, whose size of 0 stands for the rest of the file.
  // It waits for their reads and for a truncate in progress, so neither may wait for it.
  Task<> Discard(Extent extent);
  // The same for another host's write. It only begins to drop the pages that are being written
  // back, which unmaps them, since that write-back may be waiting for the other host.
  Task<> DiscardOutdated(Extent extent);

  // The write-back of whole pages lasts until the result is destroyed.
  auto BeginWriteBack(Extent extent) {
    return ScopeExit([this, entry = write_back_ends_.emplace(extent.offset, extent.end())] {
      write_back_ends_.erase(entry);
    });
  }

 private:
  Task<> RunDiscard(Extent extent, Promise<bool> done, bool waits_for_write_back);

  KernelAccess access_;
  FileId file_;
  std::uint64_t read_count_ = 0;
  std::uint64_t discarded_read_count_ = 0;
  std::multimap<std::uint64_t, std::uint64_t> write_back_ends_;  // By offset.
  Semaphore threads_;
  Semaphore write_back_threads_;
  TaskScope discards_;
};

}  // namespace stripeflow::mount
