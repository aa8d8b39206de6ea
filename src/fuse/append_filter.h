#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "protocol/layout.h"

namespace stripeflow::mount {

// Tells which write requests of one file may belong to a call with RWF_APPEND. Such a call has no
// flag in its requests: it starts at the size in the kernel's inode, and holds the inode's lock
// exclusively. All offsets are those of the kernel, so they may be inflated.
class AppendFilter {
 public:
  // No request of an append starts below it.
  std::uint64_t min_offset() const { return min_offset_; }
  bool MayBeAppend(Extent extent) const;
  // The highest end of the extents that RecordWrite remembers, or min_offset.
  std::uint64_t GetWrittenEnd() const;
  // Whether the inode has certainly not had `size` since the last Reset.
  bool IsSkippedSize(std::uint64_t size) const;

  // Call it only while no append is in progress. `inode_size` is a lower bound from then on.
  void Reset(std::uint64_t inode_size);
  // The inode may get `inode_size`.
  void RecordSize(std::uint64_t inode_size);
  // The inode is raised to `new_size` from at most `old_size`, the highest that it may have had.
  void RecordRaise(std::uint64_t old_size, std::uint64_t new_size);
  // The inode includes `extent` before the kernel starts another append. The requests of one call
  // are disjoint, so a request that overlaps `extent` is no append.
  void RecordWrite(Extent extent);

 private:
  // Dropping an extent only makes MayBeAppend return true more often.
  static constexpr std::size_t kMaxExtentCount = 1024;

  void RemoveSkippedSize(std::uint64_t size);

  std::uint64_t min_offset_ = 0;
  std::map<std::uint64_t, std::uint64_t> written_ends_;  // By offset; disjoint, above min_offset_.
  std::vector<Extent> skipped_sizes_;
};

}  // namespace stripeflow::mount
