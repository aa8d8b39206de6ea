#include "check/check_run.h"

#include <filesystem>

#include "check/fault_injector.h"
#include "check/saved_queries.h"

namespace stripeflow::check {
namespace {

constexpr Duration kPollInterval = 100ms;

void WaitForEnd(const CheckOptions& options, const Recorder& recorder,
                const std::function<bool()>& is_interrupted) {
  const TimePoint end_time = std::chrono::steady_clock::now() + options.duration;
  while (!is_interrupted() && !recorder.HasViolation() &&
         std::chrono::steady_clock::now() < end_time) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status RunOnExistingCluster(const CheckOptions& options, Recorder& recorder,
                            const std::function<bool()>& is_interrupted) {
  Workload workload(options, recorder);
  SF_RETURN_IF_ERROR(workload.CreateFiles());
  workload.StartCalls();
  WaitForEnd(options, recorder, is_interrupted);
  workload.StopCalls();
  workload.CheckRecovery();
  if (options.keeps_files) return SaveQueries(options, workload.ListExpectedQueries());
  if (!recorder.HasViolation()) workload.RemoveFiles();
  return {};
}

void MonitorProcesses(const CheckOptions& options, DisposableCluster& cluster, Recorder& recorder,
                      const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kPollInterval)) {
    const Result<std::uint64_t> memory_size = cluster.InspectProcesses(options.max_server_memory);
    if (!memory_size.ok()) return recorder.RecordViolation(memory_size.status().message());
    recorder.RecordServerMemory(*memory_size);
  }
}

void CheckFinalState(const CheckOptions& options, DisposableCluster& cluster, Workload& workload,
                     Recorder& recorder) {
  const auto expect_success = [&](const Status& status) {
    if (!status.ok()) recorder.RecordViolation(status.message());
  };
  workload.CheckRecovery();
  expect_success(cluster.WaitUntilHealthy(options.recovery_timeout));
  workload.CheckQueries(workload.ListExpectedQueries());
  if (recorder.HasViolation()) return;
  expect_success(cluster.Scrub(options.recovery_timeout));
  if (recorder.HasViolation() || options.keeps_files) return;
  workload.RemoveFiles();
  expect_success(cluster.WaitUntilEmpty(options.recovery_timeout));
}

Status RunWithFaults(CheckOptions options, Recorder& recorder,
                     const std::function<bool()>& is_interrupted) {
  SF_ASSIGN_OR_RETURN(const std::vector<Fault> faults,
                      SelectFaults(options.fault_names, options.layout.settings.meta));
  SF_ASSIGN_OR_RETURN(const auto cluster,
                      DisposableCluster::Create(options.cluster_path, options.layout,
                                                options.executable, options.recovery_timeout));
  options.config_path = cluster->directory().GetClientConfigPath();
  while (options.mount_paths.size() < options.mount_count) {
    SF_ASSIGN_OR_RETURN(options.mount_paths.emplace_back(), cluster->AddMount());
  }
  const std::jthread monitor(
      [&](const std::stop_token& stop) { MonitorProcesses(options, *cluster, recorder, stop); });
  Workload workload(options, recorder);
  SF_RETURN_IF_ERROR(workload.CreateFiles());
  workload.StartCalls();
  {
    const FaultInjector injector(faults, options, *cluster, workload, recorder);
    WaitForEnd(options, recorder, is_interrupted);
  }
  // After a violation the cluster may never recover, and its state is the evidence.
  if (recorder.HasViolation()) {
    workload.AbortCalls();
    return {};
  }
  workload.StopCalls();
  CheckFinalState(options, *cluster, workload, recorder);
  return {};
}

}  // namespace

Status RunCheck(const CheckOptions& options, Recorder& recorder,
                const std::function<bool()>& is_interrupted) {
  if (options.cluster_path.empty()) return RunOnExistingCluster(options, recorder, is_interrupted);
  SF_RETURN_IF_ERROR(RunWithFaults(options, recorder, is_interrupted));
  if (!recorder.HasViolation() && !options.keeps_files) {
    std::filesystem::remove_all(options.cluster_path);
  }
  return {};
}

Status VerifyKeptFiles(const CheckOptions& options, Recorder& recorder) {
  SF_ASSIGN_OR_RETURN(std::vector<ExpectedQuery> queries, LoadQueries(options));
  Workload(options, recorder).CheckQueries(std::move(queries));
  return {};
}

}  // namespace stripeflow::check
