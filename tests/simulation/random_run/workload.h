#pragma once

#include <string>
#include <vector>

#include "base/async.h"
#include "simulation/cluster/cluster.h"
#include "simulation/random_run/run_plan.h"

namespace stripeflow::simulation {

// Random calls on a few files, from several concurrent actors in each client.
class Workload {
 public:
  Workload(Cluster& cluster, const RunPlan& plan);

  // Call it after each start of `node`.
  void StartActors(ClientNode& node);
  // Starts a few more calls at once.
  void StartBurst();
  // Each actor ends after its current call.
  void Stop() { is_stopped_ = true; }

  const std::vector<std::string>& names() const { return names_; }
  // Every call on `file` stays within this range. Some are beyond 2^32 or 2^45.
  Extent GetActiveRange(const TrackedFile& file) const;
  std::vector<Extent> GenerateExtents(const TrackedFile& file);

 private:
  Task<> RunActor(CheckedClient& client);
  Task<> RunSequentialReader(CheckedClient& client);
  Task<> RunCall(CheckedClient& client, double namespace_probability);
  Task<> RunNamespaceCall(CheckedClient& client);
  Task<> RunDataCall(CheckedClient& client, TrackedFile& file);
  Task<> WriteAndVerify(CheckedClient& client, TrackedFile& file);
  Task<> WriteAsynchronously(CheckedClient& client, TrackedFile& file);
  Task<> ReadRepeatedly(CheckedClient& client, TrackedFile& file);
  TrackedFile* FindFile(const std::string& name);
  TrackedFile* ChooseFile();
  std::uint64_t GenerateOffset(const TrackedFile& file);
  Duration GenerateTimeout();
  TimePoint GenerateNextCallTime();

  Cluster& cluster_;
  const RunPlan& plan_;
  simulator::Random& random_;
  std::vector<std::string> names_;
  const std::uint64_t offset_salt_;
  bool is_stopped_ = false;
  bool is_namespace_call_running_ = false;
  // The latest write, which others like to overlap or read.
  FileId recent_file_ = 0;
  std::vector<Extent> recent_extents_;
};

}  // namespace stripeflow::simulation
