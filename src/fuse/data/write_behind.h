#pragma once

#include <atomic>
#include <map>
#include <set>
#include <vector>

#include "base/scope_exit.h"
#include "client/write/write_versions.h"
#include "fuse/access/quota_table.h"
#include "fuse/cluster_link.h"
#include "fuse/data/failure_marker.h"
#include "fuse/jobs/job_table.h"

namespace stripeflow::mount {

// The memory that the write-behind buffers of the process share. Each event loop has one such
// object, with the same capacity.
class WriteBehindBudget {
 public:
  explicit WriteBehindBudget(std::size_t capacity) : capacity_(capacity) {}

  std::size_t capacity() const { return capacity_; }
  bool TryReserve(std::size_t size) const;
  static bool IsUsed() { return used_size_ != 0; }
  static void Release(std::size_t size) { used_size_ -= size; }

 private:
  const std::size_t capacity_;
  static inline std::atomic<std::size_t> used_size_ = 0;
};

struct BufferedWriter {
  std::uint64_t handle_id = 0;
  pid_t process_id = 0;  // 0 if the mount cannot see it.
  JobConnections jobs;
  bool operator<(const BufferedWriter& other) const {
    return std::pair(handle_id, process_id) < std::pair(other.handle_id, other.process_id);
  }
};

// Gathers one file's writes into extent lists and writes those in the background.
class WriteBehindBuffer {
 public:
  using WriterFilter = Function<bool(const BufferedWriter&)>;

  WriteBehindBuffer(ClusterLink& link, WriteBehindBudget& budget, const Layout& layout,
                    EngineFilePtr file);

  // Takes the write's versions and copies `data`, after waiting for this file's earlier writes if
  // the budget is used up. Returns false if `data` is too large for it, other files use it all,
  // or no write intent can be stored.
  // `session` holds the writer's locks, or is 0. If it returns true, it has taken
  // `reservation`.
  Task<Result<bool>> Add(std::uint64_t offset, ByteView data, SessionId session,
                         BufferedWriter writer, QuotaReservation& reservation);
  // Reads from `offset` on, including the buffered bytes, and returns the size. It waits for their
  // writes only if another connection may have replaced them (specs/buffered_read.pml).
  Task<Result<std::uint64_t>> Read(std::uint64_t offset, MutableByteView buffer);
  // Waits until the writes that were added before this call are durable or have failed, and then
  // for FailureMarker::WaitForAttempt.
  Task<> Drain();
  // Removes the write intent, unless unfinished writes need it. That takes a commit in etcd.
  Task<> RemoveIntent();
  Task<> DrainAndRemoveIntent();
  // Leaves the file without a new name, as the death of the mount would.
  void AbandonIntent() { intent_.Abandon(); }
  // Cancels each unfinished batch that has a write of a selected writer. It counts as failed.
  void Discard(const WriterFilter& is_selected);
  // The other processes whose writes that would cancel too.
  std::set<pid_t> ListSharingProcesses(const WriterFilter& is_selected) const;

  bool is_empty() const { return batches_.empty(); }
  bool has_intent() const { return intent_.is_active(); }
  // Whether no unfinished write has a version, or is fetching one.
  bool is_idle() const { return is_empty() && fetch_count_ == 0; }
  // The highest end offset of the unfinished writes, or 0. A truncate may have cut them.
  std::uint64_t GetEndOffset() const;
  // The unfinished writes are ordered after all truncates up to the result.
  Revision GetTruncateRevision() const;
  // When buffered data last moved, or was added to an empty buffer.
  TimePoint progress_time() const { return progress_time_; }
  FailureMarker& failure_marker() { return failure_marker_; }
  std::uint64_t failure_count() const { return failure_count_; }
  const Status& last_failure() const { return last_failure_; }

 private:
  struct Run {
    std::uint64_t offset = 0;
    ByteVector data;
  };
  struct Batch {
    std::vector<Run> runs;
    std::size_t size = 0;  // As charged to the budget.
    std::uint64_t end_offset = 0;
    Revision truncate_revision = INT64_MAX;  // See GetTruncateRevision.
    WriteOrigin origin;
    SessionId session = 0;
    WriteVersions versions;
    std::set<BufferedWriter> writers;
    std::map<std::shared_ptr<const JobConnection>, PendingJobWrite> job_writes;
    QuotaReservation reservation;
    TaskScope write;
  };

  // The buffered bytes of an extent.
  struct Snapshot {
    std::vector<Run> runs;  // A later one replaces the earlier ones.
    std::map<ServerId, Version> first_versions;
  };

  // The buffer is not idle until the result is destroyed.
  auto BeginFetch() {
    ++fetch_count_;
    return ScopeExit([this] {
      --fetch_count_;
      ReleaseVersionsIfIdle();
    });
  }
  Task<Result<WriteVersions>> FetchVersions(Extent extent, SessionId session);
  // Returns nullopt if the order of the batches may differ from that of the file's writes.
  std::optional<Snapshot> TakeSnapshot(Extent extent) const;
  // Whether no other write or truncate has a later version than the bytes of `snapshot`.
  Task<Result<bool>> CheckExclusion(const Snapshot& snapshot);
  // Returns nullopt if the caller must drain the buffer first.
  Task<Result<std::optional<std::uint64_t>>> TryRead(std::uint64_t offset, MutableByteView buffer);
  Task<Result<std::uint64_t>> ReadServers(std::uint64_t offset, MutableByteView buffer);
  bool TryReserve(std::size_t size);
  void Append(std::uint64_t offset, ByteView data, SessionId session, BufferedWriter writer,
              QuotaReservation reservation, const WriteVersions& versions,
              Revision truncate_revision);
  void SubmitOpenBatch();
  // Until then, other mounts store their mapped changes one by one.
  void ReleaseVersionsIfIdle();
  void RemoveIntentIfIdle();
  Task<> WriteBatch(std::uint64_t number);
  void FinishBatch(std::uint64_t number, const Status& status);

  ClusterLink& link_;
  WriteBehindBudget& budget_;
  const Layout& layout_;
  EngineFilePtr file_;
  TimePoint progress_time_ = TimePoint::min();
  // By number. The one with `open_number_`, if present, is still being filled.
  std::map<std::uint64_t, Batch> batches_;
  std::uint64_t open_number_ = 0;
  std::map<ServerId, Version> submitted_versions_;   // The highest of each home.
  std::map<ServerId, Version> ended_versions_;       // The same, of the finished batches.
  std::map<ServerId, Version> unreleased_versions_;  // The same, of all fetched ones.
  std::size_t used_size_ = 0;
  std::size_t fetch_count_ = 0;
  std::uint64_t failure_count_ = 0;
  Status last_failure_;
  WriteIntent intent_;
  FailureMarker failure_marker_;
  Timer submit_timer_;
  Timer idle_timer_;
  Condition batch_finished_;
  TaskScope releases_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow::mount
