#pragma once

#include "cluster/cluster_monitor.h"

namespace stripeflow {

struct FormatPlan {
  std::uint32_t active_version = 0;
  // The latest version that every storage server and metadata service supports.
  std::uint32_t common_version = 0;
  // The processes that keep `common_version` below the latest version of another.
  std::vector<std::string> outdated_processes;
  Revision view_revision = 0;
};

// Asks every storage server and metadata service. It fails if one does not answer, or if a server
// is not healthy, since its build is then unknown.
Result<FormatPlan> PlanFormatUpgrade(ClusterMonitor& monitor);
// Raises the active format version. It changes nothing if any process is outdated.
Status UpgradeFormat(ClusterMonitor& monitor, const FormatPlan& plan);

}  // namespace stripeflow
