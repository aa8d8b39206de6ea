#pragma once

#include <list>

#include "base/async.h"
#include "etcd/key_value_store.h"

namespace stripeflow::meta {

// Holds the latest EtcdPosition that this service or a storage server has seen, and passes it to
// the servers and to the etcd members that are starting. It needs no answer from etcd.
class EtcdPositionExchange {
 public:
  EtcdPositionExchange(EventLoop& loop, KeyValueDatabase& database)
      : loop_(loop), database_(database) {}

  // From then on it ignores the positions of other clusters.
  void SetClusterId(std::uint64_t cluster_id);
  void Advance(const EtcdPosition& position);
  Task<Result<EtcdPosition>> Exchange(ExchangeEtcdPositionRequest request);

 private:
  EventLoop& loop_;
  KeyValueDatabase& database_;
  std::uint64_t cluster_id_ = 0;
  EtcdPosition position_;
  std::list<Promise<bool>> delayed_replies_;  // Oldest first.
};

}  // namespace stripeflow::meta
