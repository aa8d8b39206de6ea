#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/clock_offsets.h"
#include "check/relay.h"
#include "cluster/cluster_monitor.h"
#include "cluster/daemon.h"
#include "cluster/local_layout.h"

namespace stripeflow::check {

// A local cluster that exists only to suffer faults. Each storage server's connections from clients
// and peers, and to the metadata services, pass through relays. Thread-safe.
class DisposableCluster {
 public:
  // Fails if `path` exists, so no other cluster can be affected. Returns once all are healthy.
  static Result<std::unique_ptr<DisposableCluster>> Create(const std::string& path,
                                                           LocalLayout layout,
                                                           std::string executable,
                                                           Duration timeout);
  // Unmounts, and stops all processes. The directory stays.
  ~DisposableCluster();

  const ClusterDirectory& directory() const { return directory_; }
  // They apply to every process that this one starts.
  ClockOffsets& clock_offsets() const { return *clock_offsets_; }

  // Returns the path of a new mount.
  Result<std::string> AddMount();

  Status StartProcess(ProcessName name);
  // Starts a second process for `server`, on `data_path` and without relays, and waits until it has
  // registered. It takes over the name, so the caller must end the first process.
  Status StartReplacement(ProcessName server, const std::string& data_path, Duration timeout);
  // Sends `signal` and waits for the exit.
  Status StopProcess(ProcessName name, int signal);
  Status SendSignal(ProcessName name, int signal);
  void SetLinkConditions(std::uint32_t server_id, LinkCondition data_condition,
                         LinkCondition meta_condition);
  // While `is_isolated`, SetLinkConditions does not affect the links to the metadata services.
  void SetIsolatedFromMeta(ProcessName server, bool is_isolated);

  // Polls until `check` succeeds. After `timeout`, returns its error with the context `failure`.
  Status WaitUntil(const Function<Status(const ClusterSnapshot&)>& check, Duration timeout,
                   std::string_view failure);
  Status WaitUntilHealthy(Duration timeout);
  // Waits until no server stores data or parity.
  Status WaitUntilEmpty(Duration timeout);
  // Repeats a scrub that a fault has interrupted. Returns EIO if any attempt finds lost data.
  Status Scrub(Duration timeout);
  // Returns an error if a process has exited without StopProcess, or if a storage server's resident
  // memory exceeds `max_server_memory`. Otherwise returns the largest such memory.
  Result<std::uint64_t> InspectProcesses(std::uint64_t max_server_memory);

 private:
  struct Process {
    Daemon daemon;
    std::vector<std::string> arguments;
    bool is_expected_to_run = false;
    bool is_isolated_from_meta = false;
    std::unique_ptr<Relay> data_relay;
    std::vector<std::unique_ptr<Relay>> meta_relays;
  };

  DisposableCluster(const std::string& path, std::string executable)
      : directory_(path), executable_(std::move(executable)) {}

  Status Launch(LocalLayout layout);
  Status AddRelays(Process& server);
  Process& GetProcess(ProcessName name);

  const ClusterDirectory directory_;
  const std::string executable_;
  ClockOffsets* clock_offsets_ = nullptr;
  PortReservation ports_;
  std::vector<std::string> mount_paths_;
  std::mutex mutex_;
  std::deque<Process> processes_;
};

}  // namespace stripeflow::check
