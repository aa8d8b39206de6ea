#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {

// As after an upgrade, the servers report their domains for the first time.
Task<> FaultInjector::AssignDomains() {
  co_await SleepFor(loop_, random_.GenerateBetween(0s, plan_.duration / 2));
  for (ServerId id = 0; id < cluster_.servers().size(); ++id) {
    ServerNode& server = *cluster_.servers()[id];
    server.options().failure_domain = plan_.cluster.GetDomainName(id);
    faults_.Spawn(CrashAndRestart(server));
    co_await SleepFor(loop_, random_.GenerateSkewed(1ms, 500ms));
  }
}

std::vector<ServerId> FaultInjector::ListServersLostWith(ServerId id) const {
  return plan_.cluster.starts_without_domains ? std::vector{id} : cluster_.ListDomain(id);
}

Task<> FaultInjector::TakeDomainOfServerAway(ServerId id) {
  for (const ServerId member : cluster_.ListDomain(id)) {
    faults_.Spawn(TakeServerAway(*cluster_.servers()[member]));
  }
  co_return;
}

Task<> FaultInjector::WipeDomainOfServer(ServerId id) {
  for (const ServerId member : ListServersLostWith(id)) {
    faults_.Spawn(EraseDrive(*cluster_.servers()[member], /*keeps_log=*/false));
  }
  co_return;
}

Task<> FaultInjector::LoseTwoDomains() {
  const bool may_wipe =
      plan_.damage == Damage::kDiskLoss || plan_.damage == Damage::kBeyondRedundancy;
  const auto lose_domain = [&](ServerId id) {
    const bool wipes = may_wipe && (!plan_.moves_shards || random_.Draw(0.4));
    faults_.Spawn(wipes ? WipeDomainOfServer(id) : TakeDomainOfServerAway(id));
  };
  const ServerId first = ChooseServer().id();
  lose_domain(first);
  if (random_.Draw(0.6))
    co_await SleepFor(loop_, random_.GenerateBetween(0s, 3 * plan_.cluster.lease_duration));
  const ServerId acting_owner =
      cluster_.ReadEtcdValue<meta::ShardRecord>(meta::kShards.GetKey(first)).state.acting_owner;
  const bool loses_acting_owner = acting_owner != kNoServer && random_.Draw(0.5);
  cluster_.coverage.Add("shard.lost_acting_owners", loses_acting_owner);
  lose_domain(loses_acting_owner ? acting_owner : ChooseServer().id());
}

}  // namespace stripeflow::simulation
