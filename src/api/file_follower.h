#pragma once

#include <map>

#include "api/io_thread.h"

namespace stripeflow::internal {

// Runs the calls of an open file, and repeats on its copy those that fail because a rebalance has
// replaced it. Modifications keep the order of their starts. Except for its construction and
// destruction, it belongs to the I/O thread.
class FileFollower {
 public:
  using Outcome = Result<std::uint64_t>;
  // It may run more than once.
  using FileCall = Function<Task<Outcome>(EngineFilePtr)>;

  explicit FileFollower(EventLoop& loop) : start_mutex_(loop, 1), modification_ended_(loop) {}

  // `opened` is the file that the caller has opened, with its fence.
  Task<Outcome> RunQuery(IoThread& thread, EngineFilePtr opened, TimePoint deadline, FileCall call);
  // The same for a call that changes at most the bytes of `extents`.
  Task<Outcome> RunModification(IoThread& thread, EngineFilePtr opened, TimePoint deadline,
                                ModifiedExtents extents, FileCall call);

 private:
  struct Modification {
    ModifiedExtents extents;
    // A later one of the same bytes has succeeded, which a repetition would undo.
    bool is_overtaken = false;
  };

  EngineFilePtr GetCurrentFile(const EngineFilePtr& opened) const;
  // Succeeds if a call on `file` that has failed with `status` is to be repeated. Otherwise it
  // returns the call's error.
  Task<Status> FollowMove(IoThread& thread, EngineFilePtr file, Status status, TimePoint deadline);
  // Returns once the modifications up to `sequence` have ended.
  Task<> WaitForModifications(std::uint64_t sequence);

  EngineFilePtr copy_;                                   // The latest one, if any.
  std::map<std::uint64_t, Modification> modifications_;  // In progress, by sequence.
  std::uint64_t last_started_sequence_ = 0;
  std::uint64_t last_outdated_sequence_ = 0;  // Of those that began on a replaced file.
  Semaphore start_mutex_;
  Condition modification_ended_;
};

}  // namespace stripeflow::internal
