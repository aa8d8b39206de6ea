#include "server/membership/witness_recorder.h"

#include <tuple>

#include "store/log/commit_record.h"

namespace stripeflow {

EtcdWitness ReadStoredWitness(const Store& store) {
  return {store.GetVariable(Variable::kEtcdGeneration),
          static_cast<Revision>(store.GetVariable(Variable::kEtcdLeaseRevision)),
          static_cast<Revision>(store.GetVariable(Variable::kEventRevision))};
}

void WitnessRecorder::NoteReply(const HeartbeatReply& reply) {
  if (std::tie(reply.generation, reply.lease_revision) <
      std::tie(stored_.generation, stored_.lease_revision)) {
    return;
  }
  if (!reply.AdvancesWitness(stored_)) return;
  const bool is_new_generation = reply.generation != stored_.generation;
  stored_ = {reply.generation, reply.lease_revision};
  AppendVariable(store_, Variable::kEtcdLeaseRevision,
                 static_cast<std::uint64_t>(stored_.lease_revision));
  if (is_new_generation) AppendVariable(store_, Variable::kEtcdGeneration, stored_.generation);
}

}  // namespace stripeflow
