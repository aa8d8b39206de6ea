#pragma once

#include <list>
#include <optional>

#include "fuse/cluster_link.h"
#include "fuse/pages/kernel_pages.h"
#include "fuse/pages/mapping_registry.h"
#include "fuse/pages/missed_changes.h"
#include "fuse/pages/page_drops.h"
#include "fuse/pages/page_fence.h"
#include "fuse/pages/page_update.h"
#include "fuse/pages/range_lock.h"
#include "fuse/pages/store_blocker.h"

namespace stripeflow::mount {

class FileNode;

// The pages of a backing inode while its file is open for reading and writing. A direct read of any
// file system may have pinned them, and would lose its bytes if they were dropped. So a change of
// the file is stored into them, byte by byte (specs/page_update.pml). A store that is not
// written back yet wins, since the change may have failed before it. The pages are dropped only
// past a truncate, or if the mount cannot keep them current.
class MappedPages final : public KernelPages::Updater {
 public:
  // `node` owns this object, and has constructed its pages and its backing file.
  MappedPages(ClusterLink& link, const KernelAccess& kernel, FileNode& node);
  MappedPages(const MappedPages&) = delete;
  MappedPages& operator=(const MappedPages&) = delete;
  ~MappedPages() override;

  void RecordFrontRead() { has_front_pages_ = true; }
  StoreBlocker& store_blocker() { return store_blocker_; }
  MissedChanges& missed_changes() { return missed_changes_; }
  // Await it before each attempt to read pages for the backing inode.
  Task<Status> PrepareRead(Extent extent);
  // Call it directly before the reply, which has the first `size` bytes of `pages`. It may change
  // them.
  void RecordRead(std::uint64_t offset, MutableByteView pages, std::uint64_t size,
                  MappingRegistry& registry);
  // Stores what a program has changed in `data`, the kernel's bytes of `transfer`.
  Task<Status> WriteBack(KernelPages::Transfer& transfer, ByteView data);
  // Makes both inodes show another connection's write to the bytes of `home` in `extent`.
  // `on_delay` is called periodically while the writer should keep waiting.
  Task<> ApplyNotice(Extent extent, ServerId home, WriteState state, Callback on_delay);
  // The same for a failed write of this shard's connections, which causes no notice.
  void ApplyFailedWrite(Extent extent);
  // Waits for those updates, with the timeouts of client::WaitForFailedWrite since `start_time`.
  Task<> WaitForFailedWrites(TimePoint start_time);

  // A write-back leaves out the bytes that an update is storing. This waits until they are written,
  // and for MissedChanges::WaitForChecks.
  Task<> WaitForDeferredStores(Extent extent);
  // Waits until no earlier failed change can replace the stores that were written back. A failure
  // is in FileNode::store_failure.
  Task<> SecureStores();
  // Call it when the last handle for reading and writing is closed.
  void Clear();

  bool KeepsPages() const override;
  std::uint64_t GetTruncatedOffset(std::uint64_t size) const override;
  Task<> UpdatePages(Extent extent) override;
  Task<> ExtendPages(Extent extent) override;
  Task<std::shared_ptr<const void>> BeginDiscard(Extent extent) override;
  std::shared_ptr<const void> BeginPageLoss() override;

 private:
  enum class Outcome : std::uint8_t { kUpdated, kDiscarded, kFailed };

  Promise<bool> StartUpdate(Extent extent, std::optional<ServerId> home);
  Task<> RunUpdates(Extent extent, std::optional<ServerId> home, Promise<bool> done);
  Task<> RunUpdate(Extent extent);
  Task<Outcome> TryUpdate(Extent extent);
  // Begins the stores of `update`, and applies them to the copies.
  Task<Outcome> ComputeChanges(PageUpdate& update);
  Task<> WriteDeferredPages(PageUpdate& update);
  Task<> FindStoresBeforeUpdate(Extent extent, std::set<std::uint64_t> changed_offsets,
                                Promise<bool> done);
  // Returns the offsets of the known pages in `extent` that have bytes of `home`, if that is set.
  std::vector<std::uint64_t> ListPages(Extent extent, std::optional<ServerId> home) const;
  Task<> UpdateAfterFence(Extent extent);
  Task<> CompleteExtensions();

  // Without `data`, it takes the bytes from the kernel. It leaves out the stores to the file's
  // first `skipped_size` bytes, which the kernel must write back later.
  Task<Status> WritePages(KernelPages::Transfer& transfer, std::optional<ByteView> data,
                          std::size_t skipped_size);
  // The same without a request of the kernel.
  Task<Status> WriteKernelPages(Extent extent, std::size_t skipped_size);
  // Writes all stores behind the first `header_size` bytes, and waits until other hosts show them.
  Task<Status> PublishStoresBehindHeader(std::size_t header_size);
  Task<Result<ByteVector>> ReadKernelBytes(Extent extent);
  // Returns the bytes that the page at `offset` had when the kernel dropped it.
  Result<ByteVector> RecreateDroppedPage(std::uint64_t offset);
  Task<std::optional<PageMap>> ReadKernelPages(Extent extent);
  Task<Status> RecreateCopies(WriteExtent pages);
  void EvictCopies(std::size_t added_size);
  void RecordPageLoss();

  ClusterLink& link_;
  Executor& executor_;
  FileNode& node_;
  MappingRegistry* registry_ = nullptr;
  MappingRegistry::Registration registration_;
  MappingRegistry::Registration loss_registration_;
  bool has_front_pages_ = false;
  bool has_stores_ = false;
  std::uint64_t clear_count_ = 0;
  // Of the writes that have changed bytes behind the header, and of those that other hosts show.
  std::uint64_t body_write_count_ = 0;
  std::uint64_t published_body_write_count_ = 0;
  std::uint64_t copied_end_ = 0;          // The last page's copy has only zeros from here on.
  Extent extension_;                      // Cached pages may lack these bytes.
  std::size_t loss_count_ = 0;            // Of the results of BeginPageLoss.
  std::size_t unfenced_write_count_ = 0;  // Of the failed writes whose homes have not answered.
  std::size_t failed_write_count_ = 0;    // Of those that the pages may not show yet.
  std::optional<PageLoss> loss_;
  // CountUncheckedReads before the first PageLoss that is not reported.
  std::optional<std::uint64_t> unchecked_read_count_;
  RangeLock update_lock_;
  // Held from a comparison with the copies until they are current. The kernel locks a page while it
  // waits for its write-back, so no holder may store into one.
  RangeLock copy_lock_;
  std::list<std::shared_ptr<PageUpdate>> updates_;
  std::list<Extent> discards_;
  Condition state_changed_;
  PageFence fence_;
  MissedChanges missed_changes_;
  StoreBlocker store_blocker_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
