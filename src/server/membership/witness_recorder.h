#pragma once

#include "protocol/meta_membership_messages.h"
#include "store/store.h"

namespace stripeflow {

EtcdWitness ReadStoredWitness(const Store& store);

// Keeps a server's EtcdWitness. It advances only after etcd has changed by more than heartbeats,
// so that an idle server writes nothing.
class WitnessRecorder {
 public:
  // `last_change` is as in ServerOptions.
  WitnessRecorder(Store& store, std::shared_ptr<const EtcdChange> last_change)
      : store_(store), stored_(ReadStoredWitness(store)), last_change_(std::move(last_change)) {}

  EtcdWitness GetWitness(Revision event_revision) const {
    return {stored_.generation, stored_.lease_revision, event_revision, *last_change_};
  }
  void NoteReply(const HeartbeatReply& reply);

 private:
  Store& store_;
  EtcdWitness stored_;
  std::shared_ptr<const EtcdChange> last_change_;
};

}  // namespace stripeflow
