#pragma once

#include <atomic>
#include <optional>

#include "base/task_group.h"
#include "fuse/cluster_link.h"
#include "fuse/data/write_intent.h"

namespace stripeflow::mount {

// Of the latest of some buffered writes.
struct WriteOrigin {
  Revision truncate_revision = 0;  // The write follows at least the truncates up to it.
  std::int64_t time_ns = 0;
};

// Gives a file kFailedWriteAttributeName once one of its buffered writes has failed. Many programs
// ignore the result of close, and any host may then rename the file.
class FailureMarker {
 public:
  FailureMarker(ClusterLink& link, FileId file, WriteIntent& intent)
      : link_(link), file_(file), intent_(intent), attempt_ended_(link.loop()) {}
  ~FailureMarker() { ClearFailure(); }

  // Stores the attribute in the background, and retries until it is stored, or the file is deleted
  // or has been emptied since the write. It abandons the write intent first.
  void RecordFailure(Status failure, WriteOrigin origin);
  // Call it after a truncate to the size 0.
  void Cancel();

  // Waits until the first attempt since the last failure has ended.
  Task<> WaitForAttempt();
  Task<> WaitUntilStored();
  // The failure that the attribute does not show yet.
  const std::optional<Status>& pending_failure() const { return pending_failure_; }
  // Whether any file of the process has one. Thread-safe.
  static bool HasPendingFailures() { return pending_count_ != 0; }

 private:
  bool WasEmptiedAfterWrites(const FileInfo& info) const;
  Task<Status> TryStoreAttribute();
  Task<> StoreAttribute();
  void ClearFailure();

  ClusterLink& link_;
  const FileId file_;
  WriteIntent& intent_;
  std::optional<Status> pending_failure_;
  WriteOrigin origin_;  // The maxima of all failures.
  std::uint64_t failure_count_ = 0;
  std::uint64_t attempted_count_ = 0;  // Of the failures that precede an ended attempt.
  Condition attempt_ended_;
  TaskScope task_;
  static inline std::atomic<std::size_t> pending_count_ = 0;
};

}  // namespace stripeflow::mount
