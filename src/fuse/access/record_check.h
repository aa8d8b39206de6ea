#pragma once

#include <memory>
#include <unordered_map>

#include "base/async.h"
#include "protocol/file_state.h"

namespace stripeflow::mount {

// A quota charge depends on the owners and the size of an open file, and nothing tells a mount that
// only writes of another mount's chown or truncate. So it reads the file's record again from time
// to time: see fuse/operations/quota_operations.cc.
struct RecordCheck {
  RecordCheck(EventLoop& loop, Revision known_revision)
      : time(loop.Now()), truncate_revision(known_revision), ended(loop) {}

  // Of the first open for writing, of the start of a running check, or of the end of the last.
  TimePoint time;
  bool is_running = false;
  bool has_failed = false;     // The last one that has ended.
  Revision truncate_revision;  // The known size reflects the truncates up to it.
  Condition ended;
};

// From a file's first open for writing until its last close.
using RecordChecks = std::unordered_map<FileId, std::shared_ptr<RecordCheck>>;

}  // namespace stripeflow::mount
