#pragma once

#include <map>
#include <set>
#include <span>

#include "protocol/fragment.h"

namespace stripeflow {

// The fragments of one home that a pass may have put into a group, in bounded memory. It may
// contain others too.
class RegroupedFragments {
 public:
  static constexpr std::size_t kMaxKeyCount = 32768;
  static constexpr std::size_t kMaxFileCount = 16384;

  // It contains all fragments below `first_version`.
  explicit RegroupedFragments(Version first_version) : version_limit_(first_version) {}

  void Add(FileId file, std::span<const FragmentKey> keys);
  bool Contains(FileId file, const FragmentKey& key) const;

 private:
  struct FileEntry {
    Version version_limit = 0;  // Stands for all fragments below it.
    std::set<FragmentKey> keys;
  };

  void ReplaceKeysWithLimit(FileEntry& entry);

  Version version_limit_;
  std::map<FileId, FileEntry> files_;
  std::size_t key_count_ = 0;
};

}  // namespace stripeflow
