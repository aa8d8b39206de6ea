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

Task<> FaultInjector::TakeDomainAway() {
  for (const ServerId id : cluster_.ListDomain(ChooseServer().id())) {
    faults_.Spawn(TakeServerAway(*cluster_.servers()[id]));
  }
  co_return;
}

Task<> FaultInjector::WipeDomain() {
  for (const ServerId id : ListServersLostWith(ChooseServer().id())) {
    faults_.Spawn(EraseDrive(*cluster_.servers()[id], /*keeps_log=*/false));
  }
  co_return;
}

}  // namespace stripeflow::simulation
