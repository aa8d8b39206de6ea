#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/event_loop.h"
#include "check/call_mix.h"
#include "cluster/local_layout.h"

namespace stripeflow::check {

inline constexpr const char* kDefaultServerCapacity = "1GiB";

struct CheckOptions {
  // The path of the `stripeflow` executable, which runs the workers.
  std::string executable;
  std::string config_path;
  // If not empty, the workers make POSIX calls on these mounts in turn.
  std::vector<std::string> mount_paths;
  // The absolute path, within the cluster, of a directory that the check creates.
  std::string directory;
  std::uint64_t seed = 1;
  std::uint32_t process_count = 8;
  // The workers of one process make concurrent calls on one client and the same open files.
  std::uint32_t workers_per_process = 2;
  CallMix call_mix = kDataCallMix;
  std::uint32_t shared_file_count = 12;
  std::uint64_t file_size = 8 * kMiB;
  Duration duration = 30s;
  Duration call_interval = 0s;
  Duration call_timeout = 3s;
  // The timeout of calls before the faults start and after they have stopped.
  Duration recovery_timeout = 5min;
  bool keeps_files = false;

  // If not empty, a cluster is created in this new directory, and the rest applies to it.
  std::string cluster_path;
  LocalLayout layout;
  std::uint32_t mount_count = 0;
  // Empty for all faults.
  std::vector<std::string> fault_names;
  // The mean time between two faults of one group.
  Duration fault_interval = 4s;
  std::uint64_t max_server_memory = 1024 * kMiB;

  std::size_t GetWorkerCount() const { return std::size_t{process_count} * workers_per_process; }
  // Whether ENOSPC is a permitted result. It is not in a new cluster in which all files together
  // fit into half of one disk.
  bool MayFillDisks() const;
  bool uses_mounts() const { return !mount_paths.empty(); }
};

}  // namespace stripeflow::check
