#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "meta/schema.h"

namespace stripeflow::meta {

// Remembers the directory entries that this service has seen, to predict the keys that a path
// leads to. A hint is never taken for the entry itself, so a wrong one only costs round trips.
class PathHints {
 public:
  // `key` is in kEntries. An `entry` with id 0 is a name that does not exist.
  void Record(const std::string& key, const EntryRecord& entry);

  // Appends the keys of the entries along `path`, and of the file at its end. With
  // `needs_parent`, also the key of its directory. Returns the probable directory at its end, or 0.
  FileId PredictKeys(const PathReference& path, bool needs_parent,
                     std::vector<KeyRange>& keys) const;

 private:
  std::unordered_map<std::size_t, EntryRecord> entries_;  // By the hash of the key.
};

}  // namespace stripeflow::meta
