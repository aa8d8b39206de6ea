#include "check/fault_context.h"

namespace stripeflow::check {

ProcessName FaultContext::DrawProcess(Role role) {
  std::vector<ProcessName> names = cluster.directory().ListProcesses(role);
  const ProcessName name = random.DrawElement(names);
  recorder.RecordFault(fault_name, name.ToString());
  return name;
}

void FaultContext::SleepRandomly() {
  std::this_thread::sleep_for(random.DrawLogUniform(30, 8000) * 1ms);
}

Status FaultContext::WaitUntilHealthy() {
  return cluster.WaitUntilHealthy(options.recovery_timeout);
}

}  // namespace stripeflow::check
