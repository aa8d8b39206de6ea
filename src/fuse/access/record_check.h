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
  explicit RecordCheck(EventLoop& loop) : time(loop.Now()), ended(loop) {}

  // Of the first open for writing, of the start of a running check, or of the end of the last.
  TimePoint time;
  bool is_running = false;
  Revision truncate_revision = 0;  // The known size reflects the truncates up to it.
  Condition ended;
};

// From a file's first open for writing until its last close.
using RecordChecks = std::unordered_map<FileId, std::shared_ptr<RecordCheck>>;

}  // namespace stripeflow::mount
