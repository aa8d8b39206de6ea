#pragma once

#include "base/async.h"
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

 private:
  Task<> RunDiscard(Extent extent, Promise<bool> done);

  KernelAccess access_;
  FileId file_;
  std::uint64_t read_count_ = 0;
  std::uint64_t discarded_read_count_ = 0;
  Semaphore threads_;
  TaskScope discards_;
};

}  // namespace stripeflow::mount
