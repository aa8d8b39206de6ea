#pragma once

#include "check/check_options.h"
#include "check/disposable_cluster.h"
#include "check/random.h"
#include "check/workload.h"

namespace stripeflow::check {

// What a fault acts on. Each thread of the injector has its own.
struct FaultContext {
  // Selects the target of the current fault, and records the fault.
  ProcessName DrawProcess(Role role);
  // The same for all servers of `count` distinct failure domains, one domain after the other.
  std::vector<ProcessName> DrawDomains(std::uint32_t count);
  std::uint32_t CountDomains() const;
  std::uint32_t GetParityCount() const;
  // Most faults are short. Some outlast a call's timeout, and some a lease.
  void SleepRandomly();
  // Applies the recovery timeout.
  Status WaitUntilHealthy();

  const CheckOptions& options;
  DisposableCluster& cluster;
  Workload& workload;
  Recorder& recorder;
  Random random;
  const char* fault_name = nullptr;
};

}  // namespace stripeflow::check
