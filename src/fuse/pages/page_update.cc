#include "fuse/pages/page_update.h"

#include <algorithm>

#include "fuse/pages/page_extents.h"

namespace stripeflow::mount {
namespace {

Extent GetExtent(WriteExtent change) { return {change.offset, change.data.size()}; }

}  // namespace

void ApplyChange(WriteExtent change, std::uint64_t offset, MutableByteView bytes) {
  const std::uint64_t start = std::max(offset, change.offset);
  const std::uint64_t end = std::min(offset + bytes.size(), GetExtent(change).end());
  if (start < end)
    std::ranges::copy(change.data.subspan(start - change.offset, end - start),
                      &bytes[start - offset]);
}

void PageUpdate::BeginStores(std::vector<WriteExtent> changes) {
  changes_ = std::move(changes);
  is_cancelled_.assign(changes_.size(), false);
  is_storing_ = !changes_.empty();
}

bool PageUpdate::BeginStore(std::size_t index) {
  const std::scoped_lock lock(mutex_);
  running_index_ = index;
  return !is_cancelled_[index];
}

std::size_t PageUpdate::CountEndedStores() const {
  const std::scoped_lock lock(mutex_);
  return running_index_.value_or(0);
}

std::optional<WriteExtent> PageUpdate::RecordRead(Extent range) {
  read_extents_.push_back(range);
  const auto deferred_page = deferred_stores_.lower_bound(range.offset);
  is_discarded |= deferred_page != deferred_stores_.end() && deferred_page->first < range.end();
  if (!is_storing_) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  std::optional<WriteExtent> running_change;
  for (std::size_t index = 0; index < changes_.size(); ++index) {
    if (is_cancelled_[index] || !DoOverlap(GetExtent(changes_[index]), range)) continue;
    if (index == running_index_) {
      running_change = changes_[index];
    } else {
      is_cancelled_[index] = true;
    }
  }
  return running_change;
}

bool PageUpdate::HasRead(Extent range) const {
  return std::ranges::any_of(read_extents_,
                             [range](Extent other) { return DoOverlap(range, other); });
}

void PageUpdate::DeferStores(std::uint64_t offset, MutableByteView pages, std::size_t ended_count) {
  for (std::size_t index = 0; is_storing_ && index < changes_.size(); ++index) {
    if (is_cancelled_[index]) continue;
    const WriteExtent& change = changes_[index];
    const std::uint64_t end = std::min(offset + pages.size(), GetExtent(change).end());
    for (std::uint64_t position = std::max(offset, change.offset); position < end; ++position) {
      const std::byte new_value = change.data[position - change.offset];
      const std::byte value = std::exchange(pages[position - offset], new_value);
      if (value == new_value) continue;
      const auto page_index = static_cast<std::uint32_t>(position % kPageSize);
      std::vector<Store>& stores = deferred_stores_[position - page_index];
      if (index < ended_count || value != old_bytes[position - extent.offset])
        stores.push_back({page_index, value});
    }
  }
}

std::vector<std::uint64_t> PageUpdate::ListDeferredPages() const {
  std::vector<std::uint64_t> offsets;
  offsets.reserve(deferred_stores_.size());
  for (const auto& [offset, stores] : deferred_stores_) offsets.push_back(offset);
  return offsets;
}

void PageUpdate::ApplyDeferredStores(std::uint64_t offset, MutableByteView pages) const {
  for (const auto& [page_offset, stores] : deferred_stores_) {
    for (const Store& store : stores)
      ApplyChange({page_offset + store.index, {&store.value, 1}}, offset, pages);
  }
}

void PageUpdate::ClearDeferredStores(Extent range) {
  for (auto& [offset, stores] : deferred_stores_) {
    if (DoOverlap({offset, kPageSize}, range)) stores.clear();
  }
}

}  // namespace stripeflow::mount
