#pragma once

#include <map>

#include "base/event_loop.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// The last server to return from a common outage must not look like a single failure. This notes
// which disks have just become live again, and since when they had been down.
class RecoveryTracker {
 public:
  explicit RecoveryTracker(const Clock& clock) : clock_(clock) {}

  // `view` replaces `earlier_view`, which has revision 0 at the start of the service.
  void NoteView(const ClusterView& earlier_view, const ClusterView& view);
  // Whether a server has just returned that was down when the lease of `server` ended, and may
  // share a file with it. Each such server delays the failover only once.
  bool MayBeReturning(const ClusterView& view, const ServerInfo& server) const;

 private:
  struct Outage {
    Revision start_revision = 0;  // Of the last view in which the server was live, if any.
    TimePoint end_time = TimePoint::min();
  };

  const Clock& clock_;
  std::map<ServerId, Outage> outages_;  // The latest of each server.
};

}  // namespace stripeflow::meta
