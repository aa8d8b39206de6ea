#include "meta/namespace/path_hints.h"

#include <algorithm>

namespace stripeflow::meta {
namespace {

// About 16 MiB.
constexpr std::size_t kMaxHintCount = 256 * 1024;
constexpr std::size_t kMaxPredictedDepth = kMaxTransactionOperationCount / 4;

// Removes the first component from `path`. Returns an empty name at its end.
std::string_view TakeComponent(std::string_view& path) {
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(name.size());
  return name == "." ? TakeComponent(path) : name;
}

}  // namespace

void PathHints::Record(const std::string& key, const EntryRecord& entry) {
  const std::size_t hash = std::hash<std::string>()(key);
  if (entry.id == 0) {
    entries_.erase(hash);
    return;
  }
  if (entries_.size() == kMaxHintCount) entries_.clear();
  entries_[hash] = entry;
}

FileId PathHints::PredictKeys(const PathReference& path, bool needs_parent,
                              std::vector<KeyRange>& keys) const {
  if (path.path.size() > kMaxPathSize) return 0;
  std::string_view rest = path.path;
  EntryRecord file{rest.starts_with('/') ? kRootDirectoryId : path.base, FileType::kDirectory};
  std::string_view name = TakeComponent(rest);
  for (std::size_t depth = 0; !name.empty(); ++depth) {
    if (depth == kMaxPredictedDepth || file.type != FileType::kDirectory) return 0;
    keys.push_back({kEntries.GetKey(file.id, name)});
    const auto hint = entries_.find(std::hash<std::string>()(keys.back().key));
    name = TakeComponent(rest);
    if (needs_parent && name.empty()) keys.push_back({kFiles.GetKey(file.id)});
    if (hint == entries_.end()) return 0;
    file = hint->second;
  }
  keys.push_back({kFiles.GetKey(file.id)});
  if (file.type != FileType::kDirectory) return 0;
  keys.push_back({kDirectoryTimes.GetKey(file.id)});
  return file.id;
}

}  // namespace stripeflow::meta
