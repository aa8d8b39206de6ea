#include "fuse/pages/page_copies.h"

#include <unistd.h>

#include <algorithm>
#include <atomic>

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxTotalSize = 512 * kMiB;
constexpr std::size_t kMinDroppedSize = kMiB;

const auto kPageSize = static_cast<std::size_t>(::getpagesize());
std::atomic<std::size_t> total_size = 0;

}  // namespace

void PageCopies::Record(std::uint64_t offset, ByteView data) {
  ++record_count_;
  for (std::size_t start = 0; start < data.size(); start += kPageSize) {
    const ByteView page = data.subspan(start, std::min(kPageSize, data.size() - start));
    Copy& copy = copies_[offset + start];
    if (copy.bytes.empty()) total_size += kPageSize;
    copy.bytes.assign(page.begin(), page.end());
    copy.bytes.resize(kPageSize);
    copy.is_unknown.clear();
    copy.record_number = record_count_;
  }
}

void PageCopies::RecordFailedWrite(const std::vector<WriteExtent>& changes) {
  for (const WriteExtent& change : changes) {
    const std::uint64_t end = change.offset + change.data.size();
    for (auto entry = copies_.lower_bound(change.offset - change.offset % kPageSize);
         entry != copies_.end() && entry->first < end; ++entry) {
      auto& [offset, copy] = *entry;
      copy.is_unknown.resize(kPageSize);
      std::fill(copy.is_unknown.begin() + (std::max(change.offset, offset) - offset),
                copy.is_unknown.begin() + std::min(end - offset, kPageSize), true);
    }
  }
}

std::vector<WriteExtent> PageCopies::FindChanges(std::uint64_t offset, ByteView data) const {
  std::vector<WriteExtent> changes;
  const auto add_change = [&](std::size_t start, std::size_t end) {
    if (!changes.empty() && changes.back().offset + changes.back().data.size() == offset + start) {
      start = changes.back().offset - offset;
      changes.pop_back();
    }
    changes.push_back({offset + start, data.subspan(start, end - start)});
  };
  for (std::size_t start = 0; start < data.size(); start += kPageSize) {
    const std::size_t end = std::min(start + kPageSize, data.size());
    const auto copy = copies_.find(offset + start);
    if (copy == copies_.end()) {
      add_change(start, end);
      continue;
    }
    const std::vector<bool>& is_unknown = copy->second.is_unknown;
    for (std::size_t index = start; index < end; ++index) {
      if (data[index] != copy->second.bytes[index - start] ||
          (!is_unknown.empty() && is_unknown[index - start])) {
        add_change(index, index + 1);
      }
    }
  }
  return changes;
}

std::optional<ByteVector> PageCopies::GetBytes(Extent extent) const {
  ByteVector bytes;
  while (bytes.size() < extent.size) {
    const auto copy = copies_.find(extent.offset + bytes.size());
    if (copy == copies_.end()) return std::nullopt;
    bytes.insert(bytes.end(), copy->second.bytes.begin(), copy->second.bytes.end());
  }
  bytes.resize(extent.size);
  return bytes;
}

bool PageCopies::IsOverLimit() const {
  return total_size > kMaxTotalSize && copies_.size() * kPageSize >= kMinDroppedSize;
}

void PageCopies::DropUpTo(std::uint64_t record_count) {
  total_size -= kPageSize * std::erase_if(copies_, [record_count](const auto& entry) {
                  return entry.second.record_number <= record_count;
                });
}

}  // namespace stripeflow::mount
