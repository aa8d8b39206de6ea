#include "check/faults.h"

#include <csignal>

#include "check/clock_faults.h"
#include "check/disk_faults.h"
#include "check/etcd_faults.h"
#include "check/failover_faults.h"
#include "check/isolation_probe.h"
#include "check/migration_fault.h"

namespace stripeflow::check {
namespace {

constexpr LinkCondition kDropped{.drops_connections = true};
// Far above the time of a call, so that only a call that waits for the paused server fails.
constexpr Duration kProbeTimeout = 1min;

template <Role kRole, int kSignal>
Status RestartProcess(FaultContext& context) {
  const ProcessName name = context.DrawProcess(kRole);
  SF_RETURN_IF_ERROR(context.cluster.StopProcess(name, kSignal));
  context.SleepRandomly();
  return context.cluster.StartProcess(name);
}

template <Role kRole>
Status PauseProcess(FaultContext& context) {
  const ProcessName name = context.DrawProcess(kRole);
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(name, SIGSTOP));
  context.SleepRandomly();
  return context.cluster.SendSignal(name, SIGCONT);
}

Status RestartDomain(FaultContext& context) {
  const std::vector<ProcessName> names = context.DrawDomains(1);
  for (const ProcessName name : names)
    SF_RETURN_IF_ERROR(context.cluster.StopProcess(name, SIGKILL));
  context.SleepRandomly();
  for (const ProcessName name : names) SF_RETURN_IF_ERROR(context.cluster.StartProcess(name));
  return {};
}

template <Role... kRoles>
Status KillAll(FaultContext& context) {
  std::vector<ProcessName> names;
  for (const Role role : {kRoles...}) {
    std::ranges::copy(context.cluster.directory().ListProcesses(role), std::back_inserter(names));
  }
  context.recorder.RecordFault(context.fault_name, "all");
  // Stopping them first makes the crashes simultaneous.
  for (const ProcessName name : names) {
    SF_RETURN_IF_ERROR(context.cluster.SendSignal(name, SIGSTOP));
  }
  for (const ProcessName name : names) {
    SF_RETURN_IF_ERROR(context.cluster.StopProcess(name, SIGKILL));
  }
  for (const ProcessName name : names) SF_RETURN_IF_ERROR(context.cluster.StartProcess(name));
  return {};
}

Status ProbeIsolation(FaultContext& context) {
  SF_RETURN_IF_ERROR(context.WaitUntilHealthy());
  SF_ASSIGN_OR_RETURN(const IsolationProbe probe,
                      IsolationProbe::Create(context.options, kProbeTimeout));
  const ProcessName server = context.DrawProcess(Role::kServer);
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGSTOP));
  const Status status = probe.CallOtherServers(server.index);
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(server, SIGCONT));
  SF_RETURN_IF_ERROR(status);
  return probe.RemoveFile();
}

template <LinkCondition kDataCondition, LinkCondition kMetaCondition>
Status DegradeLinks(FaultContext& context) {
  const std::uint32_t server_id = context.DrawProcess(Role::kServer).index;
  context.cluster.SetLinkConditions(server_id, kDataCondition, kMetaCondition);
  context.SleepRandomly();
  context.cluster.SetLinkConditions(server_id, {}, {});
  return {};
}

Status AddJitter(FaultContext& context) {
  const auto set_condition = [&](LinkCondition condition) {
    for (const ProcessName server : context.cluster.directory().ListProcesses(Role::kServer)) {
      context.cluster.SetLinkConditions(server.index, condition, condition);
    }
  };
  context.recorder.RecordFault(context.fault_name, "all");
  set_condition({.has_jitter = true});
  context.SleepRandomly();
  set_condition({});
  return {};
}

template <int kSignal>
Status SignalWorkerProcess(FaultContext& context) {
  const std::size_t index = context.random.DrawUniform(0, context.options.process_count - 1);
  context.recorder.RecordFault(context.fault_name, fmt::format("process={}", index));
  context.workload.SignalProcess(index, kSignal);
  context.SleepRandomly();
  context.workload.SignalProcess(index, SIGCONT);
  return {};
}

using enum FaultGroup;
constexpr LinkCondition kNormal;

constexpr std::array kFaults = std::to_array<Fault>({
    {"kill-server", kServer, RestartProcess<Role::kServer, SIGKILL>},
    {"stop-server", kServer, RestartProcess<Role::kServer, SIGTERM>},
    {"pause-server", kServer, PauseProcess<Role::kServer>},
    {"kill-domain", kServer, RestartDomain},
    {"kill-all-servers", kServer, KillAll<Role::kServer>},
    {.name = "kill-cluster",
     .group = kServer,
     .inject = KillAll<Role::kServer, Role::kMeta, Role::kEtcd>,
     .is_exclusive = true},
    {.name = "probe-isolation", .group = kServer, .inject = ProbeIsolation, .is_exclusive = true},
    {.name = "lose-servers",
     .group = kServer,
     .inject = LoseServers,
     .is_exclusive = true,
     .needs_parity = true,
     .needs_failover = true},
    {.name = "lose-two-domains",
     .group = kServer,
     .inject = LoseTwoDomains,
     .is_exclusive = true,
     .needs_failover = true,
     .needs_two_parities = true},
    {.name = "drain",
     .group = kServer,
     .inject = DrainServer,
     .is_exclusive = true,
     .needs_parity = true,
     .needs_failover = true},
    {.name = "migrate-files",
     .group = kServer,
     .inject = MigrateFiles,
     .is_exclusive = true,
     .is_opt_in = true},
    {.name = "empty-disk", .group = kServer, .inject = EmptyDisk, .needs_parity = true},
    {.name = "empty-domain", .group = kServer, .inject = EmptyDomain, .needs_parity = true},
    {.name = "empty-two-domains",
     .group = kServer,
     .inject = EmptyTwoDomains,
     .needs_two_parities = true},
    {.name = "roll-back-disk",
     .group = kServer,
     .inject = RollBackDisk,
     .needs_parity = true,
     .may_be_undetected = true},
    {.name = "roll-back-log",
     .group = kServer,
     .inject = RollBackLog,
     .needs_parity = true,
     .may_be_undetected = true},
    {.name = "roll-back-index", .group = kServer, .inject = RollBackIndex, .needs_parity = true},
    {.name = "truncate-log",
     .group = kServer,
     .inject = TruncateLog,
     .needs_parity = true,
     .may_be_undetected = true},
    {.name = "replace-server", .group = kServer, .inject = ReplaceServer, .needs_parity = true},
    {.name = "delete-index", .group = kServer, .inject = DeleteIndex, .needs_parity = true},
    {.name = "flip-bits", .group = kServer, .inject = CorruptDisk, .needs_parity = true},
    {"partition", kNetwork, DegradeLinks<kBlockedLink, kBlockedLink>},
    {"partition-from-meta", kNetwork, DegradeLinks<kNormal, kBlockedLink>},
    {"block-requests", kNetwork, DegradeLinks<LinkCondition{.blocks_requests = true}, kNormal>},
    {"block-replies", kNetwork, DegradeLinks<LinkCondition{.blocks_replies = true}, kNormal>},
    {"drop-connections", kNetwork, DegradeLinks<kDropped, kDropped>},
    {"slow-server", kNetwork, DegradeLinks<LinkCondition{.is_slow = true}, kNormal>},
    {"jitter", kNetwork, AddJitter},
    {"kill-meta", kMetadata, RestartProcess<Role::kMeta, SIGKILL>},
    {"pause-meta", kMetadata, PauseProcess<Role::kMeta>},
    {"kill-etcd", kMetadata, RestartProcess<Role::kEtcd, SIGKILL>},
    {"pause-etcd", kMetadata, PauseProcess<Role::kEtcd>},
    {.name = "roll-back-etcd",
     .group = kMetadata,
     .inject = RollBackEtcdMember,
     .is_exclusive = true},
    {"kill-client", kClient, SignalWorkerProcess<SIGKILL>},
    {"pause-client", kClient, SignalWorkerProcess<SIGSTOP>},
    {"skew-clocks", kClock, SkewClocks},
    {"step-clocks", kClock, StepClocks},
});

}  // namespace

std::span<const Fault> ListFaults() { return kFaults; }

}  // namespace stripeflow::check
