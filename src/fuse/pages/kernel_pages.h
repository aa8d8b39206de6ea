#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/async.h"
#include "base/scope_exit.h"
#include "fuse/inodes/kernel_inode.h"

namespace stripeflow::mount {

// The kernel's cached pages of one file, which mappings and splice use.
class KernelPages {
 public:
  // A read or write-back of whole pages. The kernel cannot drop them before its reply.
  struct Transfer {
    Extent extent;
    const KernelConnection* read_connection = nullptr;  // Of the inode that a read fills.
    // Until then, a Discard waits for it and keeps other hosts' writes waiting. So the transfer
    // must wait only for servers while that time is unbounded.
    TimePoint deadline = TimePoint::max();
    // A Discard has left out the pages of this read, which must be repeated.
    bool is_outdated = false;
    bool has_ended = false;
  };

  KernelPages(const KernelAccess& access, FileId file);

  // Also true while a page is being read.
  bool may_be_cached() const { return read_count_ != discarded_read_count_; }
  void RecordRead() { ++read_count_; }
  void RecordWritablePages() { may_be_writable_ = true; }
  // The next open drops all pages.
  void RecordLastClose() {
    discarded_read_count_ = read_count_;
    may_be_writable_ = false;
  }

  // Writes back and drops the pages of `extent`, whose size of 0 stands for the rest of the file.
  // It waits for their transfers and for a truncate in progress, so neither may wait for it.
  // `on_delay` is called periodically until the deadlines of those transfers.
  Task<> Discard(Extent extent, Callback on_delay = nullptr);

  // The transfer lasts until the result is destroyed.
  auto BeginTransfer(const std::shared_ptr<Transfer>& transfer) {
    return ScopeExit([this, entry = transfers_.emplace(transfer->extent.offset, transfer)] {
      entry->second->has_ended = true;
      transfers_.erase(entry);
      transfer_ended_.NotifyAll();
    });
  }

 private:
  using TransferPtr = std::shared_ptr<Transfer>;

  // By offset. `extent` is as for Discard.
  std::vector<TransferPtr> ListTransfers(Extent extent) const;
  void StartDiscards(const KernelConnection& connection, Extent extent,
                     std::vector<Promise<bool>>& parts);
  // `transfer` is null, or has all pages of `extent`.
  Task<> RunDiscard(KernelInode inode, Extent extent, TransferPtr transfer, Promise<bool> done);

  KernelAccess access_;
  FileId file_;
  std::uint64_t read_count_ = 0;
  std::uint64_t discarded_read_count_ = 0;
  bool may_be_writable_ = false;
  std::multimap<std::uint64_t, TransferPtr> transfers_;  // By offset.
  Condition transfer_ended_;
  Semaphore threads_;
  Semaphore transfer_threads_;  // For the pages of transfers.
  TaskScope discards_;
};

}  // namespace stripeflow::mount
