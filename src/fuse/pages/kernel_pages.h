#pragma once

#include <map>
#include <memory>
#include <vector>

#include "base/async.h"
#include "base/scope_exit.h"
#include "base/task_group.h"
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
  using TransferPtr = std::shared_ptr<Transfer>;

  // Changes the pages of a backing inode in place, since a read may have pinned them.
  class Updater {
   public:
    virtual ~Updater() = default;
    // Otherwise no mapping can store to the pages, so they may be dropped.
    virtual bool KeepsPages() const = 0;
    // Returns from where on a truncate to `size` must drop the pages.
    virtual std::uint64_t GetTruncatedOffset(std::uint64_t size) const = 0;
    virtual Task<> UpdatePages(Extent extent) = 0;
    // The same for bytes that an extension of the inode adds, before or after that extension.
    virtual Task<> ExtendPages(Extent extent) = 0;
    // The result is held while the kernel drops the pages of `extent`.
    virtual Task<std::shared_ptr<const void>> BeginDiscard(Extent extent) = 0;
    // The result is held while the kernel drops pages that a read may have pinned.
    virtual std::shared_ptr<const void> BeginPageLoss() = 0;
  };

  KernelPages(const KernelAccess& access, FileId file);

  // A null `updater` cancels the discards in progress.
  void SetUpdater(Updater* updater);

  // Also true while a page is being read.
  bool may_be_cached() const { return read_count_ != discarded_read_count_; }
  void RecordRead() { ++read_count_; }
  // The next open drops all pages.
  void RecordLastClose() { discarded_read_count_ = read_count_; }

  // Writes back and drops the pages of `extent`, whose size of 0 stands for the rest of the file.
  // It waits for their transfers and for a truncate in progress, so neither may wait for it.
  // `on_delay` is called periodically until the deadlines of those transfers.
  Task<> Discard(Extent extent, Callback on_delay = nullptr);
  // The same for the front inode alone.
  Task<> DiscardFront(Extent extent, Callback on_delay = nullptr);
  // The same, but it leaves out the pages that are being read, and waits for no transfer.
  Task<> DiscardIdleFront(Extent extent);
  // Makes the pages of `extent` show the file's current bytes, and drops none that may be pinned.
  // The pages of a backing inode alone take it only for an extension.
  Task<> Update(Extent extent);

  // By offset. `extent` is as for Discard.
  std::vector<TransferPtr> ListTransfers(Extent extent) const;
  bool IsBackingRead(const Transfer& transfer) const;
  bool HasBackingRead(Extent extent) const;
  // Returns true once the read has ended. At its deadline, marks it as outdated and returns false.
  Task<bool> WaitForRead(TransferPtr transfer);
  Task<> WaitForEnd(TransferPtr transfer);

  // The transfer lasts until the result is destroyed.
  auto BeginTransfer(const std::shared_ptr<Transfer>& transfer) {
    transfer_begun_.NotifyAll();
    return ScopeExit([this, entry = transfers_.emplace(transfer->extent.offset, transfer)] {
      entry->second->has_ended = true;
      transfers_.erase(entry);
      transfer_ended_.NotifyAll();
    });
  }

 private:
  // What one notification drops.
  struct Part {
    Extent extent;
    TransferPtr transfer;  // Null, or has all pages of `extent`.
  };

  std::vector<Part> SplitAtTransfers(const KernelConnection& connection, Extent extent) const;
  std::vector<Extent> SubtractFrontReads(const std::vector<Extent>& extents) const;
  void StartDiscards(const KernelConnection& connection, Extent extent,
                     std::vector<Promise<bool>>& results);
  Task<> RunDiscard(const KernelConnection& connection, Part part, Promise<bool> done);
  // Returns the results of further discards, for the pages that `discard` may not reach in time.
  Task<std::vector<Promise<bool>>> BypassTransfers(const KernelConnection& connection,
                                                   Extent extent, RunningTask<bool>& discard);
  Task<> WaitForDiscards(std::vector<Promise<bool>> results, Extent extent, Callback on_delay);

  KernelAccess access_;
  FileId file_;
  Updater* updater_ = nullptr;
  std::uint64_t read_count_ = 0;
  std::uint64_t discarded_read_count_ = 0;
  std::multimap<std::uint64_t, TransferPtr> transfers_;  // By offset.
  Condition transfer_begun_;
  Condition transfer_ended_;
  Semaphore threads_;
  Semaphore transfer_threads_;  // For the pages of transfers.
  TaskScope discards_;
};

}  // namespace stripeflow::mount
