#pragma once

#include <unordered_set>

#include "redundancy/layout_cache.h"
#include "server/events/file_event_applier.h"

namespace stripeflow {

// Covers the two cases in which a missing tombstone does not show that a file exists: the file
// events are late, or etcd was restored and the watermark may not rise yet.
class ExistenceChecker {
 public:
  ExistenceChecker(MetaClient& meta, Store& store, FileEventApplier& events)
      : store_(store), events_(events), layouts_(meta) {}

  bool NeedsCheck(FileId file) const { return events_.AreEventsLate() || NeedsLookup(file); }
  // ESTALE if `file` is deleted or etcd lacks it, and kRetryError if that is unknown.
  Task<Status> CheckFile(FileId file);

 private:
  bool NeedsLookup(FileId file) const {
    return file < events_.GetRetainedIdLimit() && !found_files_.contains(file);
  }

  Store& store_;
  FileEventApplier& events_;
  LayoutCache layouts_;
  std::unordered_set<FileId> found_files_;  // A later deletion of these arrives as an event.
};

}  // namespace stripeflow
