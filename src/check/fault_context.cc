#include "check/fault_context.h"

namespace stripeflow::check {

ProcessName FaultContext::DrawProcess(Role role) {
  std::vector<ProcessName> names = cluster.directory().ListProcesses(role);
  const ProcessName name = random.DrawElement(names);
  recorder.RecordFault(fault_name, name.ToString());
  return name;
}

std::vector<ProcessName> FaultContext::DrawDomains(std::uint32_t count) {
  const std::uint32_t domain_count = CountDomains();
  std::vector<ProcessName> candidates = cluster.directory().ListProcesses(Role::kServer);
  std::vector<ProcessName> servers;
  for (std::uint32_t step = 0; step < count; ++step) {
    const ProcessName drawn = random.DrawElement(candidates);
    recorder.RecordFault(fault_name, drawn.ToString());
    const auto is_in_domain = [&](ProcessName server) {
      return server.index % domain_count == drawn.index % domain_count;
    };
    std::ranges::copy_if(candidates, std::back_inserter(servers), is_in_domain);
    std::erase_if(candidates, is_in_domain);
  }
  return servers;
}

std::uint32_t FaultContext::CountDomains() const {
  const std::uint32_t count = options.layout.domain_count.value_or(1);
  return count > 1 ? count : cluster.directory().ListProcesses(Role::kServer).size();
}

std::uint32_t FaultContext::GetParityCount() const {
  const ConfigValues& settings = options.layout.settings.meta;
  return settings.contains("redundancy") && settings.at("redundancy") == "parity2" ? 2 : 1;
}

void FaultContext::SleepRandomly() {
  std::this_thread::sleep_for(random.DrawLogUniform(30, 8000) * 1ms);
}

Status FaultContext::WaitUntilHealthy() {
  return cluster.WaitUntilHealthy(options.recovery_timeout);
}

}  // namespace stripeflow::check
