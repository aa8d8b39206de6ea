#include "check/fault_context.h"

namespace stripeflow::check {

ProcessName FaultContext::DrawProcess(Role role) {
  std::vector<ProcessName> names = cluster.directory().ListProcesses(role);
  const ProcessName name = random.DrawElement(names);
  recorder.RecordFault(fault_name, name.ToString());
  return name;
}

std::vector<ProcessName> FaultContext::DrawDomain() {
  const ProcessName drawn = DrawProcess(Role::kServer);
  const std::uint32_t domain_count = options.layout.domain_count.value_or(1);
  if (domain_count == 1) return {drawn};
  std::vector<ProcessName> servers = cluster.directory().ListProcesses(Role::kServer);
  std::erase_if(servers, [&](ProcessName server) {
    return server.index % domain_count != drawn.index % domain_count;
  });
  return servers;
}

void FaultContext::SleepRandomly() {
  std::this_thread::sleep_for(random.DrawLogUniform(30, 8000) * 1ms);
}

Status FaultContext::WaitUntilHealthy() {
  return cluster.WaitUntilHealthy(options.recovery_timeout);
}

}  // namespace stripeflow::check
