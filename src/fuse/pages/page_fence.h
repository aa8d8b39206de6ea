#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>

#include "base/scope_exit.h"
#include "fuse/cluster_link.h"

namespace stripeflow::mount {

class FileNode;

// A write-back has only the bytes that differ from their copies, so a store of a byte's old value
// gets no new version. This class keeps an earlier failed write or truncate from replacing it later
// (specs/page_fence.pml). It fences the homes before each read of pages and after each write-back.
// Where a home cannot rule such a change out, it gives the written pages new versions as a whole.
class PageFence {
 public:
  PageFence(ClusterLink& link, FileNode& node)
      : link_(link), node_(node), batch_ended_(link.loop()) {}

  Task<Status> PrepareRead(Extent extent);
  // Call it once the file and the copies have the stores to `extent`.
  void RecordWriteBack(Extent extent);
  // Waits for the write-backs so far. A failure is in FileNode::store_failure.
  Task<> WaitUntilFenced();

  // For a write to `extent` of which the mount knows.
  void RecordChange(Extent extent);
  // The same, if the copies lack that write until the result is destroyed.
  auto BeginChange(Extent extent) {
    RecordChange(extent);
    return ScopeExit(
        [this, entry = changes_.insert(changes_.end(), extent)] { changes_.erase(entry); });
  }
  // For a write that may have failed before the program's stores. Until the result is destroyed, a
  // write-back of a page that an update has changed in `extent` counts as a loss of stores.
  // An earlier update may have changed the pages at `changed_offsets`, so their unfenced
  // write-backs count too.
  auto BeginLateWrite(Extent extent, std::set<std::uint64_t> changed_offsets) {
    FailUnfencedPages(changed_offsets);
    return ScopeExit([this, entry = late_writes_.insert(late_writes_.end(),
                                                        {extent, std::move(changed_offsets)})] {
      late_writes_.erase(entry);
    });
  }
  // It ignores the pages whose change a known write can explain.
  void RecordUpdate(const std::vector<WriteExtent>& changes);
  // The new pages of `extent` have such a write before their first store.
  void RecordRead(Extent extent);

 private:
  struct LateWrite {
    Extent extent;
    std::set<std::uint64_t> changed_offsets;  // Of pages.
  };
  // By offset: the hash of the page in the file, or nullopt if a known write may have changed it.
  using PageHashes = std::map<std::uint64_t, std::optional<std::uint64_t>>;

  void FailUnfencedPages(const std::set<std::uint64_t>& offsets);
  bool IsBeingChanged(Extent extent) const;
  Task<> RunBatches();
  Task<Status> FenceBatch();
  Task<Status> SecurePages(Extent extent, bool verifies, bool rewrites);
  Status VerifyPages(std::uint64_t offset, ByteView bytes) const;

  ClusterLink& link_;
  FileNode& node_;
  std::set<ServerId> absent_homes_;  // Their disk was absent at a read of pages.
  Revision absent_revision_ = 0;     // The file's truncate revision at the first such read.
  std::list<Extent> changes_;
  std::list<LateWrite> late_writes_;
  PageHashes waiting_pages_;
  PageHashes batch_;
  std::uint64_t batch_count_ = 0;  // Of those that have ended.
  Condition batch_ended_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
