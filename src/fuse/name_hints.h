#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// The ids that names had when they were last seen. A lookup by id is one read in etcd instead of
// two, and its result has the file's current name, so every hint is verified when it is used.
class NameHints {
 public:
  std::optional<FileId> Find(FileId parent, const std::string& name) const {
    const auto entry = ids_.find({parent, name});
    return entry == ids_.end() ? std::nullopt : std::optional(entry->second);
  }
  void Add(FileId parent, const std::string& name, FileId id) {
    if (ids_.size() >= kMaxCount) ids_.clear();
    ids_[{parent, name}] = id;
  }
  void Remove(FileId parent, const std::string& name) { ids_.erase({parent, name}); }

 private:
  static constexpr std::size_t kMaxCount = 16384;

  std::map<std::pair<FileId, std::string>, FileId> ids_;
};

}  // namespace stripeflow::mount
