#include "fuse/pages/page_copies.h"

#include <algorithm>
#include <atomic>

#include "fuse/pages/page_extents.h"
#include "fuse/pages/page_hash.h"

namespace stripeflow::mount {
namespace {

// A file keeps this much, so that a large file does not evict all copies of a small one.
constexpr std::size_t kMinKeptSize = kMiB;

std::atomic<std::size_t> total_size = 0;

ByteVector PadPage(ByteView bytes) {
  ByteVector page(bytes.begin(), bytes.end());
  page.resize(kPageSize);
  return page;
}

}  // namespace

std::uint64_t PageCopies::GetBlockIndex(std::uint64_t offset) {
  return offset / kPageSize / kBlockPageCount;
}

std::size_t PageCopies::GetPageIndex(std::uint64_t offset) {
  return offset / kPageSize % kBlockPageCount;
}

void PageCopies::SetCopy(std::uint64_t offset, ByteView page) {
  if (copies_.insert_or_assign(offset, Copy{{page.begin(), page.end()}}).second)
    total_size += kPageSize;
}

template <typename Visitor>
void PageCopies::VisitCopies(const std::vector<WriteExtent>& changes, Visitor visit) {
  for (const WriteExtent& change : changes) {
    const std::uint64_t end = change.offset + change.data.size();
    for (auto entry = copies_.lower_bound(change.offset - change.offset % kPageSize);
         entry != copies_.end() && entry->first < end; ++entry) {
      auto& [offset, copy] = *entry;
      const std::uint64_t start = std::max(change.offset, offset);
      visit(offset, copy, start - offset,
            change.data.subspan(start - change.offset, std::min(end, offset + kPageSize) - start));
    }
  }
}

void PageCopies::RecordRead(std::uint64_t offset, ByteView data) {
  for (; !data.empty(); offset += kPageSize, data = data.subspan(kPageSize)) {
    SetCopy(offset, data.first(kPageSize));
    Block& block = blocks_[GetBlockIndex(offset)];
    block.is_known.set(GetPageIndex(offset));
    block.was_updated.reset(GetPageIndex(offset));
  }
}

void PageCopies::RecordWrite(const std::vector<WriteExtent>& changes) {
  VisitCopies(changes, [](std::uint64_t /*offset*/, Copy& copy, std::size_t index, ByteView data) {
    std::ranges::copy(data, &copy.bytes[index]);
    if (!copy.is_unknown.empty()) std::fill_n(copy.is_unknown.begin() + index, data.size(), false);
  });
}

void PageCopies::RecordUpdate(const std::vector<WriteExtent>& changes) {
  VisitCopies(changes, [this](std::uint64_t offset, Copy& copy, std::size_t index, ByteView data) {
    std::ranges::copy(data, &copy.bytes[index]);
    blocks_.at(GetBlockIndex(offset)).was_updated.set(GetPageIndex(offset));
  });
}

void PageCopies::RecordFailedWrite(const std::vector<WriteExtent>& changes) {
  VisitCopies(changes, [](std::uint64_t /*offset*/, Copy& copy, std::size_t index, ByteView data) {
    copy.is_unknown.resize(kPageSize);
    std::fill_n(copy.is_unknown.begin() + index, data.size(), true);
  });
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

std::vector<std::uint64_t> PageCopies::ListPages(Extent extent) const {
  std::vector<std::uint64_t> offsets;
  for (auto entry = blocks_.lower_bound(GetBlockIndex(extent.offset));
       entry != blocks_.end() && entry->first <= GetBlockIndex(extent.end()); ++entry) {
    for (std::size_t index = 0; index < kBlockPageCount; ++index) {
      const std::uint64_t offset = (entry->first * kBlockPageCount + index) * kPageSize;
      if (entry->second.is_known[index] && DoOverlap(extent, {offset, kPageSize}))
        offsets.push_back(offset);
    }
  }
  return offsets;
}

bool PageCopies::HasFailedWrite(std::uint64_t offset) const {
  const auto copy = copies_.find(offset);
  return copy != copies_.end() && std::ranges::count(copy->second.is_unknown, true) != 0;
}

bool PageCopies::WasUpdated(std::uint64_t offset) const {
  return blocks_.at(GetBlockIndex(offset)).was_updated[GetPageIndex(offset)];
}

std::uint64_t PageCopies::GetHash(std::uint64_t offset) const {
  return IsEvicted(offset) ? blocks_.at(GetBlockIndex(offset)).hashes.at(GetPageIndex(offset))
                           : HashPage(copies_.at(offset).bytes);
}

void PageCopies::EvictCopies(std::size_t size, const Function<bool(Extent)>& is_in_use,
                             std::size_t max_total_size) {
  for (std::size_t count = size / kPageSize;
       count != 0 && total_size > max_total_size && copies_.size() * kPageSize > kMinKeptSize;
       --count) {
    auto entry = copies_.lower_bound(eviction_offset_);
    if (entry == copies_.end()) entry = copies_.begin();
    const std::uint64_t offset = entry->first;
    eviction_offset_ = offset + kPageSize;
    if (is_in_use({offset, kPageSize})) continue;
    // The bytes of a failed write would pass for another host's, so that copy is never restored.
    const std::uint64_t hash = HasFailedWrite(offset) ? ~GetHash(offset) : GetHash(offset);
    blocks_.at(GetBlockIndex(offset)).hashes.at(GetPageIndex(offset)) = hash;
    copies_.erase(entry);
    total_size -= kPageSize;
  }
}

bool PageCopies::RecreateCopy(std::uint64_t offset, ByteView kernel_bytes, ByteView file_bytes) {
  const std::optional<ByteVector> base =
      FindCommonBase(PadPage(file_bytes), PadPage(kernel_bytes), GetHash(offset));
  if (base) SetCopy(offset, *base);
  return base.has_value();
}

void PageCopies::Clear() {
  total_size -= kPageSize * copies_.size();
  copies_.clear();
  blocks_.clear();
}

}  // namespace stripeflow::mount
