#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "protocol/layout.h"
#include "stripeflow/types.h"

namespace stripeflow::mount {

// One attempt to give consecutive cached pages the file's bytes. A thread stores its changes into
// the kernel's pages in their order, while the event loop serves reads and write-backs of those
// pages. A change is valid only for the page from whose copy it was computed, so a new read of the
// page cancels it (specs/page_life_cycle.pml).
class PageUpdate {
 public:
  explicit PageUpdate(Extent range) : extent(range) {}

  // `changes` are ascending, each within a page, and refer to `file_bytes`.
  void BeginStores(std::vector<WriteExtent> changes);
  void EndStores() { is_storing_ = false; }
  bool is_storing() const { return is_storing_; }
  const std::vector<WriteExtent>& changes() const { return changes_; }
  // Thread-safe. Call it between the comparison and the store of the change at `index`, which is
  // cancelled if it returns false.
  bool BeginStore(std::size_t index);
  // Returns how many of the first changes the thread has passed.
  std::size_t CountEndedStores() const;

  // The kernel gets the pages of `range` again. Returns the change that may still reach them.
  std::optional<WriteExtent> RecordRead(Extent range);
  bool HasRead(Extent range) const;

  // `pages` are the kernel's bytes at `offset`, from after CountEndedStores returned `ended_count`.
  // Gives them the changes, and defers the write-back of each page that has differed.
  void DeferStores(std::uint64_t offset, MutableByteView pages, std::size_t ended_count);
  bool has_deferred_pages() const { return !deferred_stores_.empty(); }
  // Removes no page: each stays deferred until ClearDeferredPages.
  std::vector<std::uint64_t> ListDeferredPages() const;
  // Gives `pages` the program's stores that the latest write-back has left out. The kernel may have
  // dropped their page since.
  void ApplyDeferredStores(std::uint64_t offset, MutableByteView pages) const;
  // Call it when a write-back takes the bytes of `range`, which have all earlier stores.
  void ClearDeferredStores(Extent range);
  void ClearDeferredPages() { deferred_stores_.clear(); }

  const Extent extent;
  ByteVector file_bytes;
  ByteVector old_bytes;       // The copies of the changed pages before the update.
  bool is_discarded = false;  // The kernel may have dropped a page before the end of the stores.

 private:
  struct Store {
    std::uint32_t index = 0;  // In its page.
    std::byte value{};
  };

  std::vector<WriteExtent> changes_;
  bool is_storing_ = false;
  std::vector<Extent> read_extents_;
  std::map<std::uint64_t, std::vector<Store>> deferred_stores_;  // By the offset of their page.
  mutable std::mutex mutex_;
  std::vector<bool> is_cancelled_;  // For each change. Only the event loop changes it.
  std::optional<std::size_t> running_index_;
};

// Copies the bytes of `change` that lie within `bytes`, which start at `offset`.
void ApplyChange(WriteExtent change, std::uint64_t offset, MutableByteView bytes);

}  // namespace stripeflow::mount
