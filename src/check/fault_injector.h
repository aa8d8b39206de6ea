#pragma once

#include <shared_mutex>
#include <string>
#include <thread>
#include <vector>

#include "check/faults.h"

namespace stripeflow::check {

// Returns the faults that `names` lists, or if it is empty all that the cluster can survive.
Result<std::vector<Fault>> SelectFaults(const std::vector<std::string>& names,
                                        const ConfigValues& settings);

// Injects random faults from construction to destruction, with one thread for each group.
// Destruction waits until the faults in progress are undone.
class FaultInjector {
 public:
  FaultInjector(const std::vector<Fault>& faults, const CheckOptions& options,
                DisposableCluster& cluster, Workload& workload, Recorder& recorder);
  ~FaultInjector();

 private:
  void InjectFaults(std::vector<Fault> faults, FaultContext context, const std::stop_token& stop);

  std::shared_mutex overlap_mutex_;
  // Held while waiting for `overlap_mutex_`, so that an exclusive fault is not starved.
  std::mutex turn_mutex_;
  std::vector<std::jthread> threads_;
};

}  // namespace stripeflow::check
