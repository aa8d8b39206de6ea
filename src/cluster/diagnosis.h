#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cluster/cluster_directory.h"
#include "cluster/cluster_monitor.h"

// Checks of a host and a cluster, each with advice on what to change.
namespace stripeflow {

enum class Severity : std::uint8_t { kOk, kWarning, kError };

struct Finding {
  std::string check;
  Severity severity = Severity::kOk;
  std::string observation;
  std::string advice;  // Empty for kOk.
};

// Descriptor limit, listen backlog, FUSE and etcd.
std::vector<Finding> DiagnoseHost();
// Direct I/O and flush latency, measured with a temporary file in `directory`.
std::vector<Finding> DiagnoseDisk(const std::string& directory);
// The same for each file system of this host that has data of a server of `directory`, and whether
// the capacities of those servers fit into it.
std::vector<Finding> DiagnoseServerDisks(const ClusterDirectory& directory);
// Adds a warning for each pool that lacks the room to rebuild a failure domain.
void CheckRebuildRoom(const ClusterSnapshot& snapshot, std::vector<Finding>& findings);
// The warnings and errors of a running cluster, for both `cluster status` and `doctor`.
std::vector<Finding> ListClusterProblems(ClusterMonitor& monitor, const ClusterSnapshot& snapshot);
// The configuration, the key, and the reachability and health of every process. `config_path` is as
// for LoadClientConfig.
std::vector<Finding> DiagnoseCluster(const std::string& config_path);

}  // namespace stripeflow
