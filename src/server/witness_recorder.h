#pragma once

#include "protocol/meta_membership_messages.h"
#include "store/store.h"

namespace stripeflow {

EtcdWitness ReadStoredWitness(const Store& store);

// Keeps a server's EtcdWitness. It advances only after etcd has changed by more than heartbeats,
// so that an idle server writes nothing.
class WitnessRecorder {
 public:
  explicit WitnessRecorder(Store& store) : store_(store), stored_(ReadStoredWitness(store)) {}

  EtcdWitness GetWitness(Revision event_revision) const {
    return {stored_.generation, stored_.lease_revision, event_revision};
  }
  void NoteReply(const HeartbeatReply& reply);

 private:
  Store& store_;
  EtcdWitness stored_;
};

}  // namespace stripeflow
