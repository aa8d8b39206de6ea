#include "redundancy/unconfirmed_writes/regrouped_fragments.h"

#include <algorithm>

namespace stripeflow {

void RegroupedFragments::Add(FileId file, std::span<const FragmentKey> keys) {
  for (const FragmentKey& key : keys) {
    if (Contains(file, key)) continue;
    files_[file].keys.insert(key);
    ++key_count_;
  }
  if (files_.size() > kMaxFileCount) {
    for (auto& [id, entry] : files_) {
      ReplaceKeysWithLimit(entry);
      version_limit_ = std::max(version_limit_, entry.version_limit);
    }
    files_.clear();
  }
  if (key_count_ <= kMaxKeyCount) return;
  // The files with few keys keep them, and at most half of the keys remain.
  const std::size_t max_kept_count = kMaxKeyCount / 2 / files_.size();
  for (auto& [id, entry] : files_) {
    if (entry.keys.size() > max_kept_count) ReplaceKeysWithLimit(entry);
  }
}

bool RegroupedFragments::Contains(FileId file, const FragmentKey& key) const {
  if (key.tag != 0 || key.version < version_limit_) return true;
  const auto found = files_.find(file);
  return found != files_.end() &&
         (key.version < found->second.version_limit || found->second.keys.contains(key));
}

void RegroupedFragments::ReplaceKeysWithLimit(FileEntry& entry) {
  for (const FragmentKey& key : entry.keys) {
    entry.version_limit = std::max(entry.version_limit, key.version + 1);
  }
  key_count_ -= entry.keys.size();
  entry.keys.clear();
}

}  // namespace stripeflow
