#pragma once

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// An open directory. An offset stands for the name after which the listing continues, so it stays
// valid whichever names are removed. The mount cannot tell a rewind from a seek to the first entry,
// so offsets outlast that too, up to a limit.
struct DirectoryCursor {
  std::map<std::string, std::uint64_t> offsets_by_name;
  std::deque<const std::string*> names;  // The name of offset N has the index N - 1.
  std::size_t returned_count = 0;        // Since the last request for offset 0.
  std::vector<DirectoryEntry>
      page;  // The last page that was read, after the name that precedes it.
  bool has_more = true;
};

// Owns the cursors, because the kernel releases none after the end of the mount. Thread-safe.
class DirectoryCursorTable {
 public:
  DirectoryCursor* OpenCursor() {
    auto cursor = std::make_unique<DirectoryCursor>();
    DirectoryCursor* const address = cursor.get();
    const std::scoped_lock lock(mutex_);
    cursors_.emplace(address, std::move(cursor));
    return address;
  }

  void ReleaseCursor(DirectoryCursor* cursor) {
    std::unique_lock lock(mutex_);
    const auto entry = cursors_.extract(cursor);
    lock.unlock();
  }

 private:
  std::mutex mutex_;
  std::unordered_map<DirectoryCursor*, std::unique_ptr<DirectoryCursor>> cursors_;
};

}  // namespace stripeflow::mount
