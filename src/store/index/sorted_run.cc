#include "store/index/sorted_run.h"

#include <algorithm>

namespace stripeflow {

SortedRun::SortedRun(const IndexBatch& batch) {
  std::size_t size = 0;
  for (const auto& [key, value] : batch) size += key.size() + (value ? value->size() : 0);
  bytes_.reserve(size);
  updates_.reserve(batch.size());
  for (const auto& [key, value] : batch) AppendUpdate({key, value});
}

SortedRun::SortedRun(const SortedRun& older, const SortedRun& newer) {
  bytes_.reserve(older.bytes_.size() + newer.bytes_.size());
  updates_.reserve(older.updates_.size() + newer.updates_.size());
  auto old_update = older.updates_.begin();
  for (const Update& update : newer.updates_) {
    for (; old_update != older.updates_.end(); ++old_update) {
      const int order = old_update->key.compare(update.key);
      if (order > 0) break;
      if (order < 0) AppendUpdate(*old_update);
    }
    AppendUpdate(update);
  }
  for (; old_update != older.updates_.end(); ++old_update) AppendUpdate(*old_update);
}

std::span<const SortedRun::Update> SortedRun::FindUpdatesFrom(std::string_view key) const {
  return {std::ranges::lower_bound(updates_, key, {}, &Update::key), updates_.end()};
}

void SortedRun::AppendUpdate(const Update& update) {
  Update& copy = updates_.emplace_back(Update{AppendBytes(update.key)});
  if (update.value) copy.value = AppendBytes(*update.value);
}

std::string_view SortedRun::AppendBytes(std::string_view bytes) {
  const std::size_t offset = bytes_.size();
  SF_CHECK(offset + bytes.size() <= bytes_.capacity());
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  return {bytes_.data() + offset, bytes.size()};
}

}  // namespace stripeflow
