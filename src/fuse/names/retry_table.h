#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "fuse/callers/call_kind.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// A file as a lookup found it.
struct FileSnapshot {
  FileInfo info;
  std::uint64_t size = 0;
  CallRegisters call{};  // No other system call may use the snapshot.
};

// A repeated call cannot look its name up again, so its file must stay until it is open.
struct FileHold {
  pid_t thread_id = 0;
  FileId file = 0;
  CallRegisters call{};
  TimePoint time;
};

// A system call with a path is several requests, and another mount may delete the file between
// them. After ESTALE the kernel repeats the call, but only once. This table has the threads that
// may be in that repetition, and what their lookups found. Thread-safe.
class RetryTable {
 public:
  // Call it before a reply of ESTALE.
  void BeginRetry(pid_t thread_id, TimePoint now);
  // Call it for each lookup request, which ends the thread's holds. Returns whether the request may
  // belong to a repetition, and otherwise also ends the thread's snapshots.
  bool BeginLookup(pid_t thread_id, TimePoint now);
  // Whether an open may be a repetition, which may have waited for much longer. Call EndOpenRetry
  // for each create request.
  bool MayBeRetryingOpen(pid_t thread_id, TimePoint now) const;
  void EndOpenRetry(pid_t thread_id);
  // Call it before the reply to a request that BeginLookup has selected.
  void SaveSnapshot(pid_t thread_id, FileSnapshot snapshot, TimePoint now);
  std::optional<FileSnapshot> FindSnapshot(pid_t thread_id, FileId id, TimePoint now) const;
  // As FindSnapshot, but only once for a regular file. A later getattr may be that of an fstat.
  std::optional<FileSnapshot> TakeAttributes(pid_t thread_id, FileId id, TimePoint now);
  // TryHold returns false if this mount is deleting the file, and TryRelease while the file is
  // held.
  bool TryHold(const FileHold& hold);
  bool TryRelease(FileId id, TimePoint now);
  std::vector<FileHold> ListHolds(FileId id, TimePoint now) const;
  bool HasHold(pid_t thread_id, FileId id, TimePoint now) const;
  // Ends the thread's oldest hold of the file, unless that is from after `max_time`.
  void EndHold(pid_t thread_id, FileId id, TimePoint max_time = TimePoint::max());
  void RemoveExpired(TimePoint now);

 private:
  struct SavedSnapshot {
    FileSnapshot snapshot;
    TimePoint expiry;
    bool is_size_taken = false;
  };

  // The caller holds `mutex_`.
  bool IsRetrying(pid_t thread_id, TimePoint now) const;
  std::vector<FileHold> SelectHolds(FileId id, TimePoint now) const;

  mutable std::mutex mutex_;
  std::map<pid_t, TimePoint> retry_expiries_;
  std::map<std::pair<pid_t, FileId>, SavedSnapshot> snapshots_;
  // Only the threads outside the mount's PID namespace, which share an id, have several.
  std::multimap<std::pair<pid_t, FileId>, FileHold> holds_;
  std::map<FileId, TimePoint> release_expiries_;
};

}  // namespace stripeflow::mount
