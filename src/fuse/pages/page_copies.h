#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "protocol/layout.h"
#include "stripeflow/types.h"

namespace stripeflow::mount {

// Copies of the pages that the kernel has cached for a file that is open for writing. The kernel
// writes back whole pages of a shared mapping, which would undo what other hosts have written to
// them. A comparison with the copy shows which bytes the program has stored.
class PageCopies {
 public:
  PageCopies() = default;
  PageCopies(const PageCopies&) = delete;
  PageCopies& operator=(const PageCopies&) = delete;
  ~PageCopies() { Clear(); }

  // The kernel's pages from the aligned `offset` on now hold `data`, padded with zeros.
  void Record(std::uint64_t offset, ByteView data);
  // The file may have the old or the new bytes of `changes`, until their pages are recorded again.
  void RecordFailedWrite(const std::vector<WriteExtent>& changes);
  // Returns the parts of `data` that differ from the copies, have none, or have had a failed write.
  std::vector<WriteExtent> FindChanges(std::uint64_t offset, ByteView data) const;
  // Returns the copies of the aligned `extent`, or nullopt if one is missing.
  std::optional<ByteVector> GetBytes(Extent extent) const;

  bool is_empty() const { return copies_.empty(); }
  // Whether the copies of all files exceed their limit, and this file has many.
  bool IsOverLimit() const;
  // Returns a value for DropUpTo, which is for after the kernel has dropped its pages.
  std::uint64_t record_count() const { return record_count_; }
  void DropUpTo(std::uint64_t record_count);
  void Clear() { DropUpTo(record_count_); }

 private:
  struct Copy {
    ByteVector bytes;
    std::vector<bool> is_unknown;  // For each byte, or empty.
    std::uint64_t record_number = 0;
  };

  std::map<std::uint64_t, Copy> copies_;  // By offset.
  std::uint64_t record_count_ = 0;
};

}  // namespace stripeflow::mount
