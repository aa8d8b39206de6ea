#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// The last attributes of the directories that this mount has removed, for as long as the kernel
// keeps their inodes, as it does for a working directory. Thread-safe.
class RemovedDirectories {
 public:
  void Add(const FileInfo& directory) {
    const std::scoped_lock lock(mutex_);
    directories_[directory.id] = directory;
  }

  std::optional<FileInfo> Find(FileId id) const {
    const std::scoped_lock lock(mutex_);
    const auto found = directories_.find(id);
    return found == directories_.end() ? std::nullopt : std::optional(found->second);
  }

  void Forget(FileId id) {
    const std::scoped_lock lock(mutex_);
    directories_.erase(id);
  }

 private:
  mutable std::mutex mutex_;
  std::unordered_map<FileId, FileInfo> directories_;
};

}  // namespace stripeflow::mount
