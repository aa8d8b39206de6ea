#include "check/faults.h"

#include <csignal>
#include <filesystem>

#include "check/child_process.h"
#include "check/isolation_probe.h"

namespace stripeflow::check {
namespace {

constexpr LinkCondition kBlocked{.blocks_requests = true, .blocks_replies = true};
constexpr LinkCondition kDropped{.drops_connections = true};
// Far above the time of a call, so that only a call that waits for the paused server fails.
constexpr Duration kProbeTimeout = 1min;

// Most faults are short. Some outlast a call's timeout, and some a lease.
void SleepRandomly(FaultContext& context) {
  std::this_thread::sleep_for(context.random.DrawLogUniform(30, 8000) * 1ms);
}

ProcessName DrawProcess(FaultContext& context, Role role) {
  std::vector<ProcessName> names = context.cluster.directory().ListProcesses(role);
  const ProcessName name = context.random.DrawElement(names);
  context.recorder.RecordFault(context.fault_name, name.ToString());
  return name;
}

template <Role kRole, int kSignal>
Status RestartProcess(FaultContext& context) {
  const ProcessName name = DrawProcess(context, kRole);
  SF_RETURN_IF_ERROR(context.cluster.StopProcess(name, kSignal));
  SleepRandomly(context);
  return context.cluster.StartProcess(name);
}

template <Role kRole>
Status PauseProcess(FaultContext& context) {
  const ProcessName name = DrawProcess(context, kRole);
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(name, SIGSTOP));
  SleepRandomly(context);
  return context.cluster.SendSignal(name, SIGCONT);
}

template <Role... kRoles>
Status KillAll(FaultContext& context) {
  std::vector<ProcessName> names;
  for (const Role role : {kRoles...}) {
    std::ranges::copy(context.cluster.directory().ListProcesses(role), std::back_inserter(names));
  }
  context.recorder.RecordFault(context.fault_name, "all");
  // Stopping them first makes the crashes simultaneous.
  for (const ProcessName name : names)
    SF_RETURN_IF_ERROR(context.cluster.SendSignal(name, SIGSTOP));
  for (const ProcessName name : names)
    SF_RETURN_IF_ERROR(context.cluster.StopProcess(name, SIGKILL));
  for (const ProcessName name : names) SF_RETURN_IF_ERROR(context.cluster.StartProcess(name));
  return {};
}

// Kills the server, and restarts it with the directory `replacement_path`, or with none.
Status ReplaceDisk(FaultContext& context, ProcessName server,
                   const std::optional<std::string>& replacement_path) {
  SF_ASSIGN_OR_RETURN(const std::string path, context.cluster.directory().GetDataDirectory(server));
  SF_RETURN_IF_ERROR(context.cluster.StopProcess(server, SIGKILL));
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (!error && replacement_path) std::filesystem::rename(*replacement_path, path, error);
  if (error) return MakeSystemError("cannot replace " + path, error.value());
  return context.cluster.StartProcess(server);
}

Status EmptyDisk(FaultContext& context) {
  SF_RETURN_IF_ERROR(context.cluster.WaitUntilHealthy(context.options.recovery_timeout));
  return ReplaceDisk(context, DrawProcess(context, Role::kServer), std::nullopt);
}

Status RollBackDisk(FaultContext& context) {
  SF_RETURN_IF_ERROR(context.cluster.WaitUntilHealthy(context.options.recovery_timeout));
  const ProcessName server = DrawProcess(context, Role::kServer);
  SF_ASSIGN_OR_RETURN(const std::string path, context.cluster.directory().GetDataDirectory(server));
  const std::string copy_path = path + ".copy";
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGSTOP));
  // The signal is asynchronous, and so are the disk writes that the server has submitted.
  std::this_thread::sleep_for(200ms);
  const Status copy_status = RunProgram({"cp", "-a", "--sparse=always", path, copy_path});
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGCONT));
  SF_RETURN_IF_ERROR(copy_status);
  SleepRandomly(context);
  return ReplaceDisk(context, server, copy_path);
}

Status ProbeIsolation(FaultContext& context) {
  SF_RETURN_IF_ERROR(context.cluster.WaitUntilHealthy(context.options.recovery_timeout));
  SF_ASSIGN_OR_RETURN(const IsolationProbe probe,
                      IsolationProbe::Create(context.options.config_path, kProbeTimeout));
  const ProcessName server = DrawProcess(context, Role::kServer);
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGSTOP));
  Status status = probe.CallOtherServers(server.index);
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGCONT));
  return status;
}

template <LinkCondition kDataCondition, LinkCondition kMetaCondition>
Status DegradeLinks(FaultContext& context) {
  const std::uint32_t server_id = DrawProcess(context, Role::kServer).index;
  context.cluster.SetLinkConditions(server_id, kDataCondition, kMetaCondition);
  SleepRandomly(context);
  context.cluster.SetLinkConditions(server_id, {}, {});
  return {};
}

template <int kSignal>
Status SignalWorker(FaultContext& context) {
  const std::size_t index = context.random.DrawUniform(0, context.options.worker_count - 1);
  context.recorder.RecordFault(context.fault_name, fmt::format("worker={}", index));
  context.workload.SignalWorker(index, kSignal);
  SleepRandomly(context);
  context.workload.SignalWorker(index, SIGCONT);
  return {};
}

using enum FaultGroup;
constexpr LinkCondition kNormal;

constexpr std::array kFaults = std::to_array<Fault>({
    {"kill-server", kServer, RestartProcess<Role::kServer, SIGKILL>},
    {"stop-server", kServer, RestartProcess<Role::kServer, SIGTERM>},
    {"pause-server", kServer, PauseProcess<Role::kServer>},
    {"kill-all-servers", kServer, KillAll<Role::kServer>},
    {.name = "kill-cluster",
     .group = kServer,
     .inject = KillAll<Role::kServer, Role::kMeta, Role::kEtcd>,
     .is_exclusive = true},
    {.name = "probe-isolation", .group = kServer, .inject = ProbeIsolation, .is_exclusive = true},
    {.name = "empty-disk", .group = kServer, .inject = EmptyDisk, .needs_parity = true},
    {.name = "roll-back-disk", .group = kServer, .inject = RollBackDisk, .needs_parity = true},
    {"partition", kNetwork, DegradeLinks<kBlocked, kBlocked>},
    {"partition-from-meta", kNetwork, DegradeLinks<kNormal, kBlocked>},
    {"block-requests", kNetwork, DegradeLinks<LinkCondition{.blocks_requests = true}, kNormal>},
    {"block-replies", kNetwork, DegradeLinks<LinkCondition{.blocks_replies = true}, kNormal>},
    {"drop-connections", kNetwork, DegradeLinks<kDropped, kDropped>},
    {"slow-server", kNetwork, DegradeLinks<LinkCondition{.is_slow = true}, kNormal>},
    {"kill-meta", kMetadata, RestartProcess<Role::kMeta, SIGKILL>},
    {"pause-meta", kMetadata, PauseProcess<Role::kMeta>},
    {"kill-etcd", kMetadata, RestartProcess<Role::kEtcd, SIGKILL>},
    {"pause-etcd", kMetadata, PauseProcess<Role::kEtcd>},
    {"kill-client", kClient, SignalWorker<SIGKILL>},
    {"pause-client", kClient, SignalWorker<SIGSTOP>},
});

}  // namespace

std::span<const Fault> ListFaults() { return kFaults; }

}  // namespace stripeflow::check
