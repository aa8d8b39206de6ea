#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/meta_messages.h"

namespace stripeflow::mount {

// How long the attributes of a directory are used without a lookup of its name.
inline constexpr Duration kDirectoryAttributeTimeout = 10ms;

// The kernel drops a directory's attributes at each change of its entries, and asks for them again
// under the directory's lock, to check the next caller's permission. This class answers that
// request. Thread-safe.
class DirectoryCache {
 public:
  // Call it before the kernel receives `info`, which may be that of any type of file.
  void Record(const FileInfo& info, TimePoint now);
  // Returns the attributes with the newest mode and owner. Their times may be outdated.
  std::optional<FileInfo> Find(FileId id, TimePoint now);
  // Also true for some time after the entry has expired.
  bool IsKnownDirectory(FileId id);
  void RemoveExpired(TimePoint now);

 private:
  struct Entry {
    FileInfo info;
    TimePoint expiry;
  };

  std::mutex mutex_;
  std::unordered_map<FileId, Entry> entries_;
};

}  // namespace stripeflow::mount
