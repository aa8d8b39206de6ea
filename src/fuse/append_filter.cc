#include "fuse/append_filter.h"

#include <algorithm>

namespace stripeflow::mount {

bool AppendFilter::MayBeAppend(Extent extent) const {
  if (extent.offset < min_offset_) return false;
  const auto next = written_ends_.lower_bound(extent.end());
  return next == written_ends_.begin() || std::prev(next)->second <= extent.offset;
}

std::uint64_t AppendFilter::GetWrittenEnd() const {
  return written_ends_.empty() ? min_offset_ : written_ends_.rbegin()->second;
}

bool AppendFilter::IsSkippedSize(std::uint64_t size) const {
  return std::ranges::any_of(skipped_sizes_,
                             [size](Extent range) { return size - range.offset < range.size; });
}

void AppendFilter::Reset(std::uint64_t inode_size) {
  min_offset_ = inode_size;
  written_ends_.clear();
  skipped_sizes_.clear();
}

void AppendFilter::RecordSize(std::uint64_t inode_size) {
  RemoveSkippedSize(inode_size);
  min_offset_ = std::min(min_offset_, inode_size);
  written_ends_.erase(written_ends_.lower_bound(inode_size), written_ends_.end());
  if (written_ends_.empty()) return;
  std::uint64_t& last_end = written_ends_.rbegin()->second;
  last_end = std::min(last_end, inode_size);
}

void AppendFilter::RecordRaise(std::uint64_t old_size, std::uint64_t new_size) {
  RemoveSkippedSize(new_size);
  if (old_size >= new_size || skipped_sizes_.size() >= kMaxExtentCount) return;
  skipped_sizes_.push_back({old_size + 1, new_size - old_size - 1});
}

void AppendFilter::RecordWrite(Extent extent) {
  RemoveSkippedSize(extent.end());
  std::uint64_t offset = extent.offset;
  std::uint64_t end = extent.end();
  if (end <= min_offset_ || extent.size == 0) return;
  auto next = written_ends_.upper_bound(end);
  while (next != written_ends_.begin() && std::prev(next)->second >= offset) {
    offset = std::min(offset, std::prev(next)->first);
    end = std::max(end, std::prev(next)->second);
    next = written_ends_.erase(std::prev(next));
  }
  if (offset <= min_offset_) {
    min_offset_ = end;
    return;
  }
  written_ends_.emplace_hint(next, offset, end);
  if (written_ends_.size() > kMaxExtentCount) written_ends_.erase(written_ends_.begin());
}

void AppendFilter::RemoveSkippedSize(std::uint64_t size) {
  std::erase_if(skipped_sizes_, [size](Extent range) { return size - range.offset < range.size; });
}

}  // namespace stripeflow::mount
