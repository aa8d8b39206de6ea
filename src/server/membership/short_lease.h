#pragma once

#include <map>

#include "meta_client/channel_table.h"
#include "protocol/guarantee_messages.h"
#include "server/membership/membership.h"

namespace stripeflow {

// Lets the metadata service end this incarnation's lease after the failover timeout. It names
// guarantors in other failure domains, and asks them for guarantees while a renewal is late.
class ShortLease {
 public:
  // Does nothing without failover, or if the failover timeout exceeds half of the lease duration.
  ShortLease(MetaClient& meta, Network& network, Membership& membership,
             const ServerOptions& options, Incarnation incarnation);

  void NoteViewChange();

 private:
  using GuarantorSet = std::vector<ServerIncarnation>;

  Task<> KeepGuarantorsCurrent();
  GuarantorSet ChooseGuarantors() const;
  Task<> KeepGuarantees();
  Task<> RequestGuarantee(ServerIncarnation guarantor);
  void UpdateLease();

  MetaClient& meta_;
  EventLoop& loop_;
  Membership& membership_;
  const ServerIncarnation self_;
  const ServerId host_server_;  // The server with the disk, in whose process this one runs.
  const Duration timeout_;
  // The sets that etcd may have, oldest first. Each that is not empty must give a guarantee.
  std::vector<GuarantorSet> sets_ = {GuarantorSet()};
  std::map<ServerIncarnation, TimePoint> guarantee_expiries_;  // By guarantor.
  ChannelTable channels_;
  Condition view_changed_;
  TaskScope tasks_;
};

}  // namespace stripeflow
