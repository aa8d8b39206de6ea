#pragma once

#include <map>

#include "fuse/async_io/write_sequence.h"
#include "fuse/cluster_link.h"
#include "fuse/connection/request.h"
#include "fuse/inodes/kernel_size.h"

namespace stripeflow::mount {

// Serves appends to one file under a cluster-wide lock, so that appends from different
// mounts never overwrite each other. It keeps the lock between appends that follow closely,
// and between the requests of one system call.
class Appender {
 public:
  struct Writer {
    SessionId session = 0;  // Holds the writer's own locks, or is 0.
    // A program repeats a call after EINTR, so a handled signal no longer interrupts this request
    // once its data may be stored.
    Request* request = nullptr;
  };

  Appender(ClusterLink& link, FileId id, EngineFilePtr file, KernelSize& kernel_size);

  // Returns the offset of `data`.
  Task<Result<std::uint64_t>> Append(ByteView data, Writer writer);
  // The same for a later request of a call. It follows the previous one, or returns ESTALE if that
  // range has data. If the request `may_be_new_call`, it also does if that call would have to
  // follow another host's extension instead.
  Task<Result<std::uint64_t>> ContinueAppend(ByteView data, Writer writer, bool may_be_new_call);
  // Like Append, but it returns ESTALE unless the file has ended at `expected_offset` during the
  // system call of `thread_id`. After ESTALE, that call must be restarted or passed to
  // CancelRestart.
  Task<Result<std::uint64_t>> AppendAt(std::uint64_t expected_offset, ByteView data, Writer writer,
                                       pid_t thread_id);
  void CancelRestart(pid_t thread_id) { refusal_ends_.erase(thread_id); }
  // The kernel splits an append of `call_size` bytes into serial requests. Call it for each, with
  // its kernel extent. Returns whether that request is the first of its call.
  bool RecordRequest(pid_t thread_id, Extent extent, std::uint64_t call_size);
  // The same for a call of unknown size, which may continue until the next barrier. A new call at
  // the same offset counts as a continuation too: any extension would have changed its offset.
  bool RecordOpaqueRequest(pid_t thread_id, Extent extent);
  // Call it if that request fails.
  void RecordCallEnd() { call_remainder_ = {}; }
  // For a write that may be meant as an append. It stores `data` at `offset`, but returns ESTALE
  // instead if a byte in that range has been written.
  Task<Result<std::uint64_t>> WriteUnlessOccupied(std::uint64_t offset, ByteView data,
                                                  Writer writer);
  // Stores `data` at `offset` if the file has `replaced_data` there and `check` passes once the
  // write is ordered. Otherwise it returns ESTALE. A concurrent write of another client wins.
  Task<Status> Replace(std::uint64_t offset, ByteView replaced_data, ByteView data, Writer writer,
                       Function<Status()> check);
  // Returns when the lock is released or lost. Await it before destruction.
  Task<> ReleaseLock();
  WriteSequence& sequence() { return sequence_; }

 private:
  // Returns the offset of the write for the current end of the file.
  using OffsetSelector = Function<Result<std::uint64_t>(AppendPosition end)>;

  struct Replacement {
    ByteView data;
    Function<Status()> check;
  };

  Task<Result<std::uint64_t>> Write(OffsetSelector select_offset, ByteView data, Writer writer,
                                    const Replacement* replacement = nullptr);
  // Returns nullopt if the end has moved, and kSessionLostError if the lock is lost. It has then
  // stored nothing.
  Task<Result<std::optional<std::uint64_t>>> TryWrite(const OffsetSelector& select_offset,
                                                      ByteView data, Writer writer,
                                                      const Replacement* replacement,
                                                      TimePoint deadline);
  void StartIdleTimer();
  Task<Status> AcquireLock();
  Task<> SendUnlock();

  ClusterLink& link_;
  FileId id_;
  EngineFilePtr file_;
  KernelSize& kernel_size_;
  Semaphore mutex_;
  WriteSequence sequence_;
  // By thread: the end of the file when AppendAt refused its current system call.
  std::map<pid_t, AppendPosition> refusal_ends_;
  std::pair<pid_t, std::uint64_t> current_call_;  // Its thread and size.
  Extent call_remainder_;
  std::uint64_t last_append_end_ = 0;
  TimePoint last_append_time_;  // From before its query of the file's end.
  SessionPin pin_;              // Set while the lock may be held.
  SessionId session_ = 0;       // Set once the lock is known to be granted.
  TimePoint grant_time_;
  Duration::rep time_factor_ = 1;
  Timer idle_timer_;
  TaskScope tasks_;
};

}  // namespace stripeflow::mount
