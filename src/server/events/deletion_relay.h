#pragma once

#include "net/service.h"
#include "server/events/file_event_applier.h"
#include "server/membership/membership.h"

namespace stripeflow {

// Deletions arrive with the heartbeats, but a server answers for a lease without one. While its
// heartbeat is overdue, this fetches the deletions through peers that reach a metadata service.
class DeletionRelay {
 public:
  // `service` must be destroyed first.
  DeletionRelay(MetaClient& meta, Network& network, Service& service, Membership& membership,
                FileEventApplier& events, const ServerOptions& options);

 private:
  Task<Result<FileEventPage>> ForwardRequest(GetFileEventsRequest request);
  Task<> PollPeers();
  Task<Status> FetchDeletions(std::string peer_address);

  MetaClient& meta_;
  EventLoop& loop_;
  Network& network_;
  Membership& membership_;
  FileEventApplier& events_;
  const ServerOptions& options_;
  Revision relayed_revision_ = 0;  // The deletions up to it are applied.
  TaskScope tasks_;
};

}  // namespace stripeflow
