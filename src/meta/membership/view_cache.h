#pragma once

#include <map>
#include <memory>

#include "meta/key_value/operation.h"
#include "meta/membership/recovery_tracker.h"
#include "meta/membership/view_history.h"

namespace stripeflow::meta {

// Buffers a change to a server's record, and thereby to the cluster view.
void WriteServer(Operation& operation, ServerId id, const ServerRecord& record);

// The cluster view. While it is unchanged, checking it costs the read of one key.
class ViewCache {
 public:
  ViewCache(EventLoop& loop, KeyValueStore& store, const ClusterSettings& settings,
            bool has_failover);

  const ClusterSettings& settings() const { return view_->settings; }
  // The view of the last GetCurrentView.
  const ClusterView& cached_view() const { return *view_; }
  // Returns a view with every change that was committed before the call.
  Task<Result<std::shared_ptr<const ClusterView>>> GetCurrentView() {
    return GetCurrentView(store_);
  }
  // The same, as of a read from `store`, which may be an operation's snapshot.
  Task<Result<std::shared_ptr<const ClusterView>>> GetCurrentView(KeyValueStore& store);
  // The same, as of a read that has found kMembershipKey at `marker_revision`.
  Task<Result<std::shared_ptr<const ClusterView>>> GetViewThrough(Revision marker_revision);
  // The cached view, as an update to that of `known_revision` if possible.
  ClusterView MakeUpdate(Revision known_revision) const {
    return history_.MakeUpdate(*view_, known_revision);
  }
  // Whether a restarted server has become live within the last `duration`.
  bool HasRestartWithin(Duration duration) const {
    return restart_time_ && clock_.Now() - *restart_time_ < duration;
  }
  // The revision of the record of `id`, if the cached view has `incarnation` as live, or else 0.
  Revision FindLiveRecordRevision(ServerId id, Incarnation incarnation) const;
  const RecoveryTracker& recoveries() const { return recoveries_; }

 private:
  Task<Status> Reload(Revision min_revision);

  const Clock& clock_;
  std::optional<TimePoint> restart_time_;
  RecoveryTracker recoveries_{clock_};
  KeyValueStore& store_;
  std::shared_ptr<const ClusterView> view_;
  std::map<ServerId, Revision> record_revisions_;  // Of the servers of `view_`.
  ViewHistory history_;
  Semaphore reload_mutex_;
};

}  // namespace stripeflow::meta
