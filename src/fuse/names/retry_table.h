#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>

#include "base/event_loop.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// A file as a lookup found it.
struct FileSnapshot {
  FileInfo info;
  std::uint64_t size = 0;
};

// A system call with a path is several requests, and another mount may delete the file between
// them. After ESTALE the kernel repeats the call, but only once. This table has the threads that
// may be in that repetition, and what their lookups found. Thread-safe.
class RetryTable {
 public:
  // Call it before a reply of ESTALE.
  void BeginRetry(pid_t thread_id, TimePoint now);
  bool IsRetrying(pid_t thread_id, TimePoint now) const;
  // IsRetrying, for a repetition that may have waited for much longer. Call EndOpenRetry for each
  // create request.
  bool MayBeRetryingOpen(pid_t thread_id, TimePoint now) const;
  void EndOpenRetry(pid_t thread_id);
  // Call it before the reply to a request that IsRetrying has selected.
  void SaveSnapshot(pid_t thread_id, FileSnapshot snapshot, TimePoint now);
  std::optional<FileSnapshot> FindSnapshot(pid_t thread_id, FileId id, TimePoint now) const;
  // As FindSnapshot, but only once for a regular file. A later getattr may be that of an fstat.
  std::optional<FileSnapshot> TakeAttributes(pid_t thread_id, FileId id, TimePoint now);
  // A repeated call cannot look its name up again, so its file must stay until it is open. TryHold
  // returns false if this mount is deleting the file, and TryRelease while the file is held.
  bool TryHold(FileId id, TimePoint now) { return TrySetState(id, /*is_held=*/true, now); }
  bool TryRelease(FileId id, TimePoint now) { return TrySetState(id, /*is_held=*/false, now); }
  void RemoveExpired(TimePoint now);

 private:
  struct SavedSnapshot {
    FileSnapshot snapshot;
    TimePoint expiry;
    bool is_size_taken = false;
  };

  struct DeletionState {
    bool is_held = false;  // Otherwise it is released.
    TimePoint expiry = TimePoint::min();
  };

  bool TrySetState(FileId id, bool is_held, TimePoint now);

  mutable std::mutex mutex_;
  std::map<pid_t, TimePoint> retry_expiries_;
  std::map<std::pair<pid_t, FileId>, SavedSnapshot> snapshots_;
  std::map<FileId, DeletionState> deletion_states_;
};

}  // namespace stripeflow::mount
