#include "check/failover_faults.h"

#include <csignal>

#include "check/child_process.h"
#include "check/disk_faults.h"
#include "check/isolation_probe.h"
#include "cluster/drain.h"
#include "cluster/evacuation.h"

namespace stripeflow::check {
namespace {

// The shard moves without an operator, and the probe's calls wait for that.
Result<IsolationProbe> CreateProbe(FaultContext& context) {
  SF_RETURN_IF_ERROR(context.WaitUntilHealthy());
  return IsolationProbe::Create(context.options, context.options.recovery_timeout);
}

Status WaitUntilRebuilt(FaultContext& context, ProcessName server) {
  const auto check_state = [&](const ClusterSnapshot& snapshot) {
    const ServerSnapshot* found = snapshot.FindServer(server.index);
    if (found != nullptr && found->info.shard.is_rebuilt) return Status();
    return MakeError(EAGAIN, "{} is {}", server.ToString(), found ? found->GetState() : "unknown");
  };
  return context.cluster.WaitUntil(check_state, context.options.recovery_timeout,
                                   "the shard was not rebuilt");
}

// A file that was created during an earlier fault may have too few servers to be rebuilt.
Result<bool> CanRebuild(FaultContext& context, ProcessName server) {
  SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(context.options.config_path));
  const Duration timeout = context.options.recovery_timeout;
  SF_ASSIGN_OR_RETURN(const ClusterView view, monitor->CallMeta(GetClusterViewRequest(), timeout));
  SF_ASSIGN_OR_RETURN(const auto files, ListFilesOfServer(*monitor, server.index));
  return view.servers.size() > context.GetParityCount() + 1 &&
         std::ranges::all_of(files, [&](const ListedFile& file) {
           return CanEvacuate(view, file.layout, server.index);
         });
}

Status LoseSecondServer(FaultContext& context, ProcessName first, const IsolationProbe& probe) {
  SF_RETURN_IF_ERROR(WaitUntilRebuilt(context, first));
  SF_ASSIGN_OR_RETURN(const std::string path, context.cluster.directory().GetDataDirectory(first));
  SF_RETURN_IF_ERROR(RunProgram({"rm", "-r", "--", path}));
  const ProcessName second = context.DrawProcess(Role::kServer);
  if (second.index == first.index || probe.GetServerCount() < context.GetParityCount() + 3)
    return {};
  SF_RETURN_IF_ERROR(context.cluster.StopProcess(second, SIGKILL));
  SF_RETURN_IF_ERROR(probe.CallAllServers());
  context.SleepRandomly();
  return context.cluster.StartProcess(second);
}

}  // namespace

Status LoseServers(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const IsolationProbe probe, CreateProbe(context));
  if (probe.GetServerCount() < context.GetParityCount() + 2) return probe.RemoveFile();
  SF_RETURN_IF_ERROR(probe.CallAllServers());
  const ProcessName server = context.DrawProcess(Role::kServer);
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGSTOP));
  SF_RETURN_IF_ERROR(probe.CallAllServers());
  SF_ASSIGN_OR_RETURN(const bool can_rebuild, CanRebuild(context, server));
  if (can_rebuild && context.random.DrawPercent(50)) {
    SF_RETURN_IF_ERROR(context.cluster.StopProcess(server, SIGKILL));
    SF_RETURN_IF_ERROR(LoseSecondServer(context, server, probe));
    SF_RETURN_IF_ERROR(context.cluster.StartProcess(server));
  } else {
    context.SleepRandomly();
    SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGCONT));
  }
  SF_RETURN_IF_ERROR(probe.CallAllServers());
  return probe.RemoveFile();
}

Status LoseTwoDomains(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const IsolationProbe probe, CreateProbe(context));
  SF_RETURN_IF_ERROR(probe.CallAllServers());
  const std::vector<ProcessName> servers = context.DrawDomains(2);
  const bool is_simultaneous = context.random.DrawPercent(50);
  for (const ProcessName server : servers) {
    if (!is_simultaneous) context.SleepRandomly();
    SF_RETURN_IF_ERROR(context.cluster.StopProcess(server, SIGKILL));
  }
  if (context.CountDomains() >= 5) SF_RETURN_IF_ERROR(probe.CallAllServers());
  context.SleepRandomly();
  for (const ProcessName server : servers) {
    SF_RETURN_IF_ERROR(context.random.DrawPercent(50) ? StartOnEmptyDisk(context, server)
                                                      : context.cluster.StartProcess(server));
  }
  SF_RETURN_IF_ERROR(probe.CallAllServers());
  return probe.RemoveFile();
}

Status DrainServer(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const IsolationProbe probe, CreateProbe(context));
  const ProcessName server = context.DrawProcess(Role::kServer);
  SF_ASSIGN_OR_RETURN(const bool can_rebuild, CanRebuild(context, server));
  if (!can_rebuild) return probe.RemoveFile();
  SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(context.options.config_path));
  const Duration timeout = context.options.recovery_timeout;
  const TimePoint deadline = monitor->loop().Now() + timeout;
  SF_RETURN_IF_ERROR(SetDraining(*monitor, server.index, true, timeout));
  SF_ASSIGN_OR_RETURN(const auto files, ListFilesOfServer(*monitor, server.index));
  const Status status =
      EvacuateServer(*monitor, server.index, files, [&](const RebuildStatus& rebuild) {
        if (monitor->loop().Now() < deadline) return probe.CallAllServers();
        return MakeError(ETIMEDOUT, "the drain has remaining_bytes={}", rebuild.remaining_bytes);
      });
  if (status.code() != ENOSPC || !context.options.MayFillDisks()) SF_RETURN_IF_ERROR(status);
  SF_RETURN_IF_ERROR(SetDraining(*monitor, server.index, false, timeout));
  return probe.RemoveFile();
}

}  // namespace stripeflow::check
