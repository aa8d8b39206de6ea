#pragma once

#include <functional>
#include <string>

#include "cluster/cluster_monitor.h"

// Evens out the servers' fullness, and widens the files that have too few failure domains. It keeps
// no state of its own, so a repetition resumes it. See docs/internals/rebalance.md.
namespace stripeflow {

struct RebalanceOptions {
  std::string config_path;
  std::uint32_t tolerance_percent = 5;  // Of a server's capacity, around the mean fullness.
  std::size_t job_count = 8;            // The files that move at once.
  Duration mount_timeout = 30s;
  bool forgets_silent_mounts = false;
  // Runs at least twice a second. `total_size` is 0 while it is unknown. An error ends the work.
  std::function<Status(std::uint64_t copied_size, std::uint64_t total_size)> on_progress;
  // Called when it cancels its copies. It then waits for their calls, which a server can delay.
  std::function<void()> on_cancellation = [] {};
};

struct RebalanceReport {
  std::uint64_t moved_file_count = 0;
  std::uint64_t copied_size = 0;
  // The rest is from the last pass over the files.
  double mean_fullness = 0;
  double max_deviation = 0;
  std::uint64_t narrow_file_count = 0;  // With too few failure domains.
  std::uint64_t used_file_count = 0;    // Skipped, because they were open or changed.
  std::vector<std::string> used_paths;  // Of the first few.
};

// Succeeds once every server is within the tolerance and no file has too few domains. It fills in
// `report` also after an error.
Status Rebalance(ClusterMonitor& monitor, const RebalanceOptions& options, RebalanceReport& report);

// Ends a running rebalance. It replaces no further file once this has returned.
Status CancelRebalance(ClusterMonitor& monitor);

}  // namespace stripeflow
