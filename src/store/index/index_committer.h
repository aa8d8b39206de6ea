#pragma once

#include <deque>
#include <map>

#include "base/event_loop.h"
#include "base/executor.h"
#include "store/index/index_updater.h"
#include "store/log/log_writer.h"

namespace stripeflow {

// Applies flushed batches to the index, in order, which commits their records. It uses the executor
// unless an update is small and needs no disk. Between batches it purges deleted files. It mirrors
// the index's small tables in memory.
class IndexCommitter {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void FinishAppend(AppendTicket ticket, Result<Commit> outcome) = 0;
    // Like FinishAppend, but later, from the loop.
    virtual void RejectAppend(AppendTicket ticket, Status status) = 0;
    virtual void HandleIndexUpdate() = 0;
    virtual void HandleFailure(const Status& status) = 0;
  };

  IndexCommitter(EventLoop& loop, Executor& executor, Index& index,
                 const index_queries::Summary& summary, SegmentTable& segments, Listener& listener);

  LogPosition position() const { return position_; }
  // The log bytes applied since the start.
  std::uint64_t applied_size() const { return applied_size_; }
  std::uint64_t purge_step_count() const { return purge_step_count_; }
  // Whether deleted files may still hold space.
  bool is_purging() const { return needs_purge_ && !is_index_read_only_; }
  bool is_idle() const { return !is_running_ && queued_.empty(); }
  std::uint64_t GetVariable(Variable variable) const;
  // An upper bound for the incarnations of `home` below `end_incarnation`.
  LogPosition GetMaxMemberPosition(ServerId home, Incarnation end_incarnation) const;
  LogPosition GetPeerPosition(ServerId server) const;

  // Resumes the purges that an earlier run left unfinished.
  void Start() { StartUpdate(); }
  // While the index keeps its updates in memory, purges wait, because they would fill it.
  bool is_index_read_only() const { return is_index_read_only_; }
  void set_index_read_only(bool is_read_only) { is_index_read_only_ = is_read_only; }
  void Enqueue(FlushedBatches flushed);
  // See Store::ApplyWithoutLogging.
  void EnqueueUnlogged(Record record, Promise<Status> done);

 private:
  struct Update;
  struct UnloggedRecord {
    Record record;
    Promise<Status> done;
  };

  void StartUpdate();
  void FinishUpdate(Update& update);
  void RecordChanges(const IndexChanges& changes);

  EventLoop& loop_;
  Executor& executor_;
  SegmentTable& segments_;
  Listener& listener_;
  const std::shared_ptr<IndexUpdater> updater_;
  std::deque<FlushedBatches> queued_;
  std::deque<UnloggedRecord> unlogged_;
  Status failure_;
  bool is_running_ = false;
  bool is_index_read_only_ = false;
  bool needs_purge_ = true;
  bool was_last_update_purge_ = false;

  LogPosition position_;
  std::uint64_t applied_size_ = 0;
  std::uint64_t purge_step_count_ = 0;
  std::map<Variable, std::uint64_t> variables_;
  // The index has one bound for all incarnations, which counts for incarnation 0.
  IncarnationPositions member_positions_;
  std::map<ServerId, LogPosition> peer_positions_;
  LifetimeGuard guard_;
};

}  // namespace stripeflow
