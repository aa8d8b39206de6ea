#pragma once

#include <map>
#include <vector>

#include "base/async.h"
#include "fuse/kernel_inode.h"

namespace stripeflow::mount {

// The kernel's cached pages of one file, which mappings and splice use.
class KernelPages {
 public:
  // A read or write-back of whole pages. The kernel cannot drop them before its reply.
  class Transfer {
   public:
    Transfer(KernelPages& pages, Extent extent);
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer() { pages_.transfers_.erase(position_); }

    const Extent extent;
    // While it is set, other hosts' writes to these pages wait without a timeout. So the transfer
    // must then wait only for servers.
    bool delays_notices = false;
    TimePoint first_discard_time = TimePoint::max();

   private:
    KernelPages& pages_;
    std::multimap<std::uint64_t, Transfer*>::iterator position_;
  };

  KernelPages(const KernelAccess& access, FileId file);

  // Also true while a page is being read.
  bool may_be_cached() const { return read_count_ != discarded_read_count_; }
  void RecordRead() { ++read_count_; }
  // The next open drops all pages.
  void RecordLastClose() { discarded_read_count_ = read_count_; }

  // Writes back and drops the pages of `extent`, whose size of 0 stands for the rest of the file.
  // It waits for their transfers and for a truncate in progress, so neither may wait for it.
  // `on_delay` is called periodically while one of those transfers has `delays_notices`.
  Task<> Discard(Extent extent, Callback on_delay = nullptr);

 private:
  // By offset. `extent` is as for Discard.
  std::vector<Transfer*> ListTransfers(Extent extent) const;
  std::vector<Promise<bool>> StartDiscards(Extent extent);
  Task<> RunDiscard(Extent extent, Semaphore& threads, Promise<bool> done);

  KernelAccess access_;
  FileId file_;
  std::uint64_t read_count_ = 0;
  std::uint64_t discarded_read_count_ = 0;
  std::multimap<std::uint64_t, Transfer*> transfers_;  // By offset.
  Semaphore threads_;
  Semaphore transfer_threads_;  // For the pages of transfers.
  TaskScope discards_;
};

}  // namespace stripeflow::mount
