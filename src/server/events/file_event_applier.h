#pragma once

#include <deque>

#include "base/async.h"
#include "meta_client/meta_client.h"
#include "server/events/tombstone_collector.h"
#include "store/store.h"

namespace stripeflow {

// Applies the metadata service's deletions and truncates to the store, in revision order. Applying
// an event again changes nothing, so after a crash it resumes from the last logged revision.
//
// If the log has no space, events take effect only in memory. The metadata service then keeps them,
// and they are applied again once there is space.
class FileEventApplier {
 public:
  struct Options {
    ServerId server_id = 0;
    Revision applied_revision = 0;
    // The store may lack deletions up to `applied_revision` too.
    bool has_missed_deletions = false;
    // Unset for a store without a disk, which asks about each file when it loads it.
    std::optional<std::size_t> max_tombstone_count;
    FileIdRange retained_ids;  // See ClusterView.
    Duration lease_duration{};
  };

  // `on_event` runs after a truncate or deletion has committed.
  FileEventApplier(MetaClient& meta, Store& store, const Options& options,
                   Function<void(FileId, const FileState& update)> on_event);

  // The events up to this revision are visible.
  Revision applied_revision() const { return applied_revision_; }
  Revision GetDurableRevision() const { return logged_revision_.value_or(applied_revision_); }
  // Takes the reply to a heartbeat that was sent at `request_time`, with an earlier value of
  // applied_revision.
  void NoteHeartbeat(const HeartbeatReply& reply, TimePoint request_time);
  // Whether an event from more than a lease duration ago may be unapplied.
  bool AreEventsLate() const { return meta_.loop().Now() >= applied_time_ + lease_duration_; }
  // The store may take a file with a lower id for live, although a restored etcd lacks it.
  FileId GetRetainedIdLimit() const { return tombstones_ ? tombstones_->retained_id_limit() : 0; }

  // Applies every event that was committed before the call. Concurrent calls share their requests.
  // Returns kRetryError if that takes more than a few seconds.
  Task<Status> Synchronize();
  // The same, but it returns as soon as the events up to `revision` are applied.
  Task<Status> WaitForRevision(Revision revision);
  // The same, but it returns as soon as no events are late.
  Task<Status> WaitForLateEvents();
  // Applies `events` without advancing applied_revision, so they are applied again in their order.
  Task<Status> ApplyEvents(std::vector<FileEvent> events);
  // Cancels the work in progress, so that the store can be closed.
  void Stop();

 private:
  // Every event that was committed before `time` has at most `revision`.
  struct RevisionBound {
    TimePoint time;
    Revision revision = 0;
  };

  void NoteEventsApplied(TimePoint time);
  void AdvanceAppliedRevision(Revision revision);
  Task<Status> SynchronizeUnless(Function<bool()> is_done);
  void RequestPass();
  Task<> RunPasses();
  Task<Status> ApplyNewEvents();
  Task<Status> ApplyEventsAfter(Revision revision);
  void NoteUnloggedRecord();
  Task<Status> ApplyEvent(FileEvent event);

  MetaClient& meta_;
  Store& store_;
  const ServerId server_id_;
  const Duration lease_duration_;
  Revision applied_revision_;
  // Every event that was committed before this time is applied.
  TimePoint applied_time_ = TimePoint::min();
  // They advance `applied_time_` while new events arrive too quickly for a pass to end.
  std::deque<RevisionBound> revision_bounds_;
  // Set while events after it may be only in memory.
  std::optional<Revision> logged_revision_;
  std::uint64_t unlogged_count_ = 0;
  bool has_missed_deletions_;
  std::optional<TombstoneCollector> tombstones_;
  Function<void(FileId, const FileState& update)> on_event_;
  // A pass serves the requests that were made before it started.
  std::uint64_t request_count_ = 0;
  std::uint64_t served_count_ = 0;
  Condition progressed_;
  TaskScope worker_;
};

}  // namespace stripeflow
