#include "server/witness_recorder.h"

#include <tuple>

namespace stripeflow {

EtcdWitness ReadStoredWitness(const Store& store) {
  return {store.GetVariable(Variable::kEtcdGeneration),
          static_cast<Revision>(store.GetVariable(Variable::kEtcdLeaseRevision)),
          static_cast<Revision>(store.GetVariable(Variable::kEventRevision))};
}

void WitnessRecorder::NoteReply(const HeartbeatReply& reply) {
  if (std::tie(reply.generation, reply.lease_revision) <
      std::tie(latest_.generation, latest_.lease_revision)) {
    return;
  }
  latest_ = {reply.generation, reply.lease_revision};
  const bool is_new_generation = latest_.generation != stored_.generation;
  if (!is_new_generation && reply.last_mutation_revision <= stored_.lease_revision) return;
  stored_ = latest_;
  // Nothing waits for it: a lost record only leaves an older witness.
  const auto store_variable = [this](Variable variable, std::uint64_t value) {
    store_.Append({.record = SetVariable{variable, value},
                   .on_commit = [](const Result<Commit>& /*commit*/) {}});
  };
  store_variable(Variable::kEtcdLeaseRevision, static_cast<std::uint64_t>(stored_.lease_revision));
  if (is_new_generation) store_variable(Variable::kEtcdGeneration, stored_.generation);
}

}  // namespace stripeflow
