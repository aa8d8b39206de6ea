#pragma once

#include "protocol/meta_membership_messages.h"
#include "store/store.h"

namespace stripeflow {

EtcdWitness ReadStoredWitness(const Store& store);

// Keeps a server's EtcdWitness. It is stored only after etcd has changed by more than heartbeats,
// so that an idle server writes nothing.
class WitnessRecorder {
 public:
  explicit WitnessRecorder(Store& store)
      : store_(store), stored_(ReadStoredWitness(store)), latest_(stored_) {}

  EtcdWitness GetWitness(Revision event_revision) const {
    return {latest_.generation, latest_.lease_revision, event_revision};
  }
  void NoteReply(const HeartbeatReply& reply);

 private:
  Store& store_;
  EtcdWitness stored_;
  EtcdWitness latest_;
};

}  // namespace stripeflow
