#pragma once

#include <array>
#include <bitset>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/function.h"
#include "protocol/layout.h"
#include "stripeflow/types.h"

namespace stripeflow::mount {

// Copies of the pages that the kernel has read for a file that is open for reading and writing. The
// kernel writes back whole pages of a shared mapping, which would undo what other hosts have
// written to them. A comparison with the copy shows which bytes the program has stored, and which
// have changed in the file.
//
// A page is *known* from its first read until its removal, even if the kernel drops it. An evicted
// copy leaves its hash. All offsets are aligned.
class PageCopies {
 public:
  static constexpr std::size_t kMaxTotalSize = 512 * kMiB;

  PageCopies() = default;
  PageCopies(const PageCopies&) = delete;
  PageCopies& operator=(const PageCopies&) = delete;
  ~PageCopies() { Clear(); }

  // The kernel's new pages from `offset` on hold `data`, which are whole pages.
  void RecordRead(std::uint64_t offset, ByteView data);
  // Both the file and the kernel's pages have `changes`.
  void RecordWrite(const std::vector<WriteExtent>& changes);
  // The same for changes that the mount stores in the kernel's pages.
  void RecordUpdate(const std::vector<WriteExtent>& changes);
  // The file may have the old or the new bytes of `changes`, until they are recorded again.
  void RecordFailedWrite(const std::vector<WriteExtent>& changes);

  // Returns the parts of `data` that differ from the copies, have none, or have had a failed write.
  std::vector<WriteExtent> FindChanges(std::uint64_t offset, ByteView data) const;
  // Returns the copies of `extent`, or nullopt if one is missing.
  std::optional<ByteVector> GetBytes(Extent extent) const;
  // Returns the offsets of the known pages in `extent`.
  std::vector<std::uint64_t> ListPages(Extent extent) const;
  // These take the offset of a known page.
  bool IsEvicted(std::uint64_t offset) const { return !copies_.contains(offset); }
  bool HasFailedWrite(std::uint64_t offset) const;
  // Whether RecordUpdate has changed it since RecordRead.
  bool WasUpdated(std::uint64_t offset) const;
  std::uint64_t GetHash(std::uint64_t offset) const;

  // While the copies of all files exceed `max_total_size`, evicts up to `size` bytes of this file's
  // pages for which `is_in_use` is false.
  void EvictCopies(std::size_t size, const Function<bool(Extent)>& is_in_use,
                   std::size_t max_total_size = kMaxTotalSize);
  // Computes an evicted copy from the page's bytes in the kernel and in the file, each of which may
  // lack trailing zeros. Returns false if their changes are interleaved.
  bool RecreateCopy(std::uint64_t offset, ByteView kernel_bytes, ByteView file_bytes);

  bool is_empty() const { return blocks_.empty(); }
  void Clear();

 private:
  static constexpr std::size_t kBlockPageCount = 64;

  struct Copy {
    ByteVector bytes;
    std::vector<bool> is_unknown;  // For each byte, or empty.
  };
  struct Block {
    std::bitset<kBlockPageCount> is_known;
    std::bitset<kBlockPageCount> was_updated;
    std::array<std::uint64_t, kBlockPageCount> hashes{};  // Of the evicted copies.
  };

  static std::uint64_t GetBlockIndex(std::uint64_t offset);
  static std::size_t GetPageIndex(std::uint64_t offset);
  void SetCopy(std::uint64_t offset, ByteView page);
  // Calls `visit` with the offset of each copy that `changes` overlap, that copy, the index of the
  // first changed byte in it, and the changed bytes.
  template <typename Visitor>
  void VisitCopies(const std::vector<WriteExtent>& changes, Visitor visit);

  std::map<std::uint64_t, Copy> copies_;   // By offset.
  std::map<std::uint64_t, Block> blocks_;  // By index.
  std::uint64_t eviction_offset_ = 0;
};

}  // namespace stripeflow::mount
