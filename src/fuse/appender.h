#pragma once

#include "fuse/cluster_link.h"

namespace stripeflow::mount {

// Serves appends to one file under a cluster-wide lock, so that appends from different
// mounts never overwrite each other. It keeps the lock between appends that follow closely.
class Appender {
 public:
  Appender(ClusterLink& link, FileId id, EngineFilePtr file);

  // Returns the offset of `data`. `writer_session` holds the writer's own locks, or is 0.
  Task<Result<std::uint64_t>> Append(ByteView data, SessionId writer_session) {
    return Write(Precondition::kNone, 0, data, writer_session);
  }
  // The same, but it returns ESTALE unless the file ends at `expected_offset`. After a few refusals
  // in a row it appends regardless, so that a writer without the lock cannot starve the caller.
  Task<Result<std::uint64_t>> AppendAt(std::uint64_t expected_offset, ByteView data,
                                       SessionId writer_session) {
    return Write(Precondition::kEndsAtOffset, expected_offset, data, writer_session);
  }
  // For a write that may be meant as an append. It stores `data` at `offset`, but returns ESTALE
  // instead if a byte in that range has been written.
  Task<Result<std::uint64_t>> WriteUnlessOccupied(std::uint64_t offset, ByteView data,
                                                  SessionId writer_session) {
    return Write(Precondition::kUnoccupied, offset, data, writer_session);
  }
  // Returns when the lock is released or lost. Await it before destruction.
  Task<> ReleaseLock();

 private:
  enum class Precondition : std::uint8_t { kNone, kEndsAtOffset, kUnoccupied };

  Task<Result<std::uint64_t>> Write(Precondition precondition, std::uint64_t offset, ByteView data,
                                    SessionId writer_session);
  Task<Status> CheckUnoccupied(Extent extent);
  Task<Status> AcquireLock();
  Task<> SendUnlock();

  ClusterLink& link_;
  FileId id_;
  EngineFilePtr file_;
  Semaphore mutex_;
  std::size_t refusal_count_ = 0;  // Of AppendAt, since the last write.
  SessionPin pin_;                 // Set while the lock may be held.
  SessionId session_ = 0;          // Set once the lock is known to be granted.
  TimePoint grant_time_;
  Duration::rep time_factor_ = 1;
  Timer idle_timer_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
