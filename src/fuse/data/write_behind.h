#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/write/write_versions.h"
#include "fuse/access/quota_table.h"
#include "fuse/cluster_link.h"
#include "fuse/jobs/job_table.h"

namespace stripeflow::mount {

// The memory that the write-behind buffers of one event loop share.
struct WriteBehindBudget {
  std::size_t capacity = 0;
  std::size_t used_size = 0;
};

struct BufferedWriter {
  std::uint64_t handle_id = 0;
  pid_t process_id = 0;  // 0 if the mount cannot see it.
  JobConnections jobs;
  bool operator<(const BufferedWriter& other) const {
    return std::pair(handle_id, process_id) < std::pair(other.handle_id, other.process_id);
  }
};

// Gathers one file's small writes into extent lists and writes those in the background.
class WriteBehindBuffer {
 public:
  WriteBehindBuffer(ClusterLink& link, WriteBehindBudget& budget, EngineFilePtr file);

  // Takes the write's versions and copies `data`, after waiting for this file's earlier writes if
  // the budget is used up. Returns false if other files use the whole budget; this buffer is then
  // empty. `session` holds the writer's locks, or is 0. If it returns true, it has taken
  // `reservation`.
  Task<Result<bool>> Add(std::uint64_t offset, ByteView data, SessionId session,
                         BufferedWriter writer, QuotaReservation& reservation);
  // Waits until the writes that were added before this call are durable or have failed, or until
  // one of them has been buffered for `max_age`.
  Task<> Drain(std::optional<Duration> max_age = std::nullopt);
  // Cancels each unfinished batch that has a write of a selected writer. It counts as failed.
  void Discard(const Function<bool(const BufferedWriter&)>& is_selected);

  bool is_empty() const { return batches_.empty(); }
  // Whether no unfinished write has a version, or is fetching one.
  bool is_idle() const { return is_empty() && add_count_ == 0; }
  // The highest end offset of the unfinished writes, or 0.
  std::uint64_t GetEndOffset() const;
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
    SessionId session = 0;
    TimePoint start_time;
    WriteVersions versions;
    std::set<BufferedWriter> writers;
    std::map<std::shared_ptr<const JobConnection>, PendingJobWrite> job_writes;
    QuotaReservation reservation;
    TaskScope write;
  };

  bool HasSpace(std::size_t size) const;
  void Append(std::uint64_t offset, ByteView data, SessionId session, BufferedWriter writer,
              QuotaReservation reservation, const WriteVersions& versions);
  void SubmitOpenBatch();
  // Until then, other mounts store their mapped changes one by one.
  void ReleaseVersionsIfIdle();
  Task<> WriteBatch(std::uint64_t number);
  void FinishBatch(std::uint64_t number, const Status& status);

  ClusterLink& link_;
  WriteBehindBudget& budget_;
  EngineFilePtr file_;
  // By number. The one with `open_number_`, if present, is still being filled.
  std::map<std::uint64_t, Batch> batches_;
  std::uint64_t open_number_ = 0;
  std::map<ServerId, Version> submitted_versions_;   // The highest of each home.
  std::map<ServerId, Version> unreleased_versions_;  // The same, of all fetched ones.
  std::size_t used_size_ = 0;
  std::size_t add_count_ = 0;  // Of the calls of Add in progress.
  std::uint64_t failure_count_ = 0;
  Status last_failure_;
  Timer submit_timer_;
  Condition batch_finished_;
  TaskScope releases_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow::mount
