#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "cluster/cluster_directory.h"

namespace stripeflow {

// One background process of a local cluster. Its pid file also records the process's start time,
// the boot and the directory, so a reused pid or a copied directory never matches.
class Daemon {
 public:
  Daemon(ClusterDirectory directory, ProcessName name)
      : directory_(std::move(directory)), name_(name) {}

  ProcessName name() const { return name_; }
  // Returns nullopt once the process has exited and released its files.
  std::optional<pid_t> FindPid() const;
  // Runs `executable <role> <extra_arguments> --config <file>` in a new session.
  Status Start(const std::string& executable, const std::vector<std::string>& extra_arguments = {});
  // Returns ESRCH if the process is not running.
  Status SendSignal(int signal) const;
  // Returns false if the process still runs at `deadline`.
  bool WaitForExit(TimePoint deadline) const;
  // Names the log file and quotes the last lines that were written since Start.
  std::string DescribeLog() const;

 private:
  std::optional<std::string> GetIdentity(pid_t pid) const;

  ClusterDirectory directory_;
  ProcessName name_;
  std::uint64_t log_start_offset_ = 0;
};

// Sends SIGTERM to `daemons`, and SIGKILL to those that still run after `grace_period`.
Status StopDaemons(const std::vector<Daemon>& daemons, Duration grace_period);

}  // namespace stripeflow
