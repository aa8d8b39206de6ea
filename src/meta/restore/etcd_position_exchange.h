#pragma once

#include <list>
#include <map>

#include "base/async.h"
#include "etcd/key_value_store.h"
#include "net/service.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// Holds the latest EtcdPosition that this service or a storage server has seen, and passes it to
// the servers and to the etcd members that are starting. It needs no answer from etcd.
class EtcdPositionExchange {
 public:
  EtcdPositionExchange(EventLoop& loop, KeyValueDatabase& database)
      : loop_(loop), database_(database), request_arrived_(loop), change_saved_(loop) {}

  // From then on it ignores the positions of other clusters.
  void SetClusterId(std::uint64_t cluster_id);
  void Advance(const EtcdPosition& position);
  Task<Result<ExchangeEtcdPositionReply>> Exchange(SessionPtr session,
                                                   ExchangeEtcdPositionRequest request);
  // SaveLastChange then also waits for the live servers of `view` that are not connected yet.
  void ExpectServers(const ClusterView& view);
  // Waits until GetWitnessQuorum(`server_count`) servers have the latest change on their disks, or
  // all that answer, if they are fewer.
  Task<> SaveLastChange(std::size_t server_count);

 private:
  struct Witness {
    std::weak_ptr<Session> session;  // Empty if the server cannot save a position.
    EtcdChange saved_change;
    Incarnation live_incarnation = 0;  // 0 unless the server is expected.
    TimePoint reply_time;              // Of the last reply, or the deadline of a delayed one.
  };
  struct DelayedReply {
    ServerId server = 0;
    Promise<bool> requires_save;
  };

  Task<> SaveChanges();
  void RequestSaves(const EtcdChange& change, std::size_t& remaining_count);
  bool IsSavedByQuorum(const EtcdChange& change) const;

  EventLoop& loop_;
  KeyValueDatabase& database_;
  std::uint64_t cluster_id_ = 0;
  EtcdPosition position_;
  std::list<DelayedReply> delayed_replies_;  // Oldest first.
  std::map<ServerId, Witness> witnesses_;
  Revision view_revision_ = 0;
  std::size_t quorum_ = 0;
  EtcdChange required_change_;
  EtcdChange saved_change_;
  Condition request_arrived_;
  Condition change_saved_;
  TaskScope worker_;
};

}  // namespace stripeflow::meta
