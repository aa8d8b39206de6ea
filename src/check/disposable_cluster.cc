#include "check/disposable_cluster.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "check/check_options.h"
#include "check/child_process.h"
#include "config/units.h"

namespace stripeflow::check {
namespace {

constexpr Duration kExitTimeout = 2min;
constexpr std::uint32_t kDefaultServerCount = 6;

Status CreateDirectory(const std::string& path) {
  if (::mkdir(path.c_str(), 0755) == 0) return {};
  return MakeSystemError("cannot create the directory " + path);
}

// The buffers are small, so that they run out. The lease is short, so that faults outlast it.
void ApplyDefaults(LocalLayout& layout) {
  layout.server_count = layout.server_count.value_or(kDefaultServerCount);
  layout.meta_count = 2;
  layout.etcd_count = 3;
  layout.settings.meta.insert({{"lease_duration", "5s"}, {"rebuild_delay", "2s"}});
  layout.settings.server.insert(
      {{"capacity", kDefaultServerCapacity}, {"pool_size", "8MiB"}, {"cache_size", "16MiB"}});
}

Status CheckHealth(const ClusterSnapshot& snapshot, std::size_t server_count) {
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  if (snapshot.servers.size() < server_count) return {EAGAIN, "a server has not registered"};
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.GetState() == "healthy") continue;
    return MakeError(EAGAIN, "server {} is {}", server.info.id, server.GetState());
  }
  return {};
}

Status CheckEmptiness(const ClusterSnapshot& snapshot) {
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  for (const ServerSnapshot& server : snapshot.servers) {
    SF_RETURN_IF_ERROR(server.status);
    if (server.status->space.used_bytes == 0) continue;
    return MakeError(EAGAIN, "server {} has used_bytes={}", server.info.id,
                     server.status->space.used_bytes);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<DisposableCluster>> DisposableCluster::Create(const std::string& path,
                                                                     LocalLayout layout,
                                                                     std::string executable,
                                                                     Duration timeout) {
  ApplyDefaults(layout);
  SF_RETURN_IF_ERROR(layout.settings.Resolve(*layout.server_count));
  SF_RETURN_IF_ERROR(CreateDirectory(path));
  std::unique_ptr<DisposableCluster> cluster(new DisposableCluster(path, std::move(executable)));
  const std::string offsets_path = cluster->directory_.GetPath("clock-offsets");
  SF_ASSIGN_OR_RETURN(cluster->clock_offsets_, MapClockOffsets(offsets_path, /*creates=*/true));
  ::setenv(kClockOffsetsVariable, offsets_path.c_str(), /*replace=*/1);
  SF_RETURN_IF_ERROR(cluster->Launch(std::move(layout)));
  SF_RETURN_IF_ERROR(cluster->WaitUntilHealthy(timeout));
  return cluster;
}

// There is no caller to report an error to; the programs print their own.
DisposableCluster::~DisposableCluster() {
  for (const std::string& path : mount_paths_) {
    static_cast<void>(RunProgram({"fusermount3", "-u", "-z", path}));
  }
  std::vector<Daemon> daemons;
  for (const Process& process : processes_) daemons.push_back(process.daemon);
  static_cast<void>(StopDaemons(daemons, Duration::zero()));
}

Result<std::string> DisposableCluster::AddMount() {
  const std::string path = directory_.GetPath(fmt::format("mount-{}", mount_paths_.size()));
  SF_RETURN_IF_ERROR(CreateDirectory(path));
  SF_RETURN_IF_ERROR(
      RunProgram({executable_, "mount", "--config", directory_.GetClientConfigPath(), path}));
  return mount_paths_.emplace_back(path);
}

Status DisposableCluster::StartProcess(ProcessName name) {
  const std::lock_guard lock(mutex_);
  Process& process = GetProcess(name);
  SF_RETURN_IF_ERROR(process.daemon.Start(executable_, process.arguments));
  process.is_expected_to_run = true;
  return {};
}

Status DisposableCluster::StartReplacement(ProcessName server, const std::string& data_path,
                                           Duration timeout) {
  std::unique_lock lock(mutex_);
  SF_ASSIGN_OR_RETURN(const auto addresses, ports_.ReserveAddresses(1));
  SF_RETURN_IF_ERROR(GetProcess(server).daemon.Start(
      executable_, {"replace", "--data-directory=" + data_path, "--listen=" + addresses[0]}));
  lock.unlock();
  const auto check_registration = [&](const ClusterSnapshot& snapshot) {
    for (const ServerSnapshot& registered : snapshot.servers) {
      if (registered.info.address == addresses[0]) return Status();
    }
    return MakeError(EAGAIN, "no server has address={}", addresses[0]);
  };
  return WaitUntil(check_registration, timeout, "the replacement has not registered");
}

Status DisposableCluster::StopProcess(ProcessName name, int signal) {
  std::unique_lock lock(mutex_);
  GetProcess(name).is_expected_to_run = false;
  const Daemon daemon = GetProcess(name).daemon;
  lock.unlock();
  const std::optional<pid_t> pid = daemon.FindPid();
  if (!pid) return MakeError(ECHILD, "{} exited: {}", name.ToString(), daemon.DescribeLog());
  SF_RETURN_IF_ERROR(daemon.SendSignal(signal));
  if (!daemon.WaitForExit(std::chrono::steady_clock::now() + kExitTimeout)) {
    return MakeError(ETIMEDOUT, "{} still runs {} after signal {}", name.ToString(),
                     FormatExactDuration(kExitTimeout), signal);
  }
  const int status = WaitForProcess(*pid);
  if (!WIFSIGNALED(status) || WTERMSIG(status) == signal) return {};
  return MakeError(ECHILD, "{} crashed with signal {}: {}", name.ToString(), WTERMSIG(status),
                   daemon.DescribeLog());
}

Status DisposableCluster::SendSignal(ProcessName name, int signal) {
  return Daemon(directory_, name).SendSignal(signal);
}

void DisposableCluster::SetLinkConditions(std::uint32_t server_id, LinkCondition data_condition,
                                          LinkCondition meta_condition) {
  const std::lock_guard lock(mutex_);
  Process& server = GetProcess({Role::kServer, server_id});
  server.data_relay->SetCondition(data_condition);
  if (server.is_isolated_from_meta) return;
  for (const auto& relay : server.meta_relays) relay->SetCondition(meta_condition);
}

void DisposableCluster::SetIsolatedFromMeta(ProcessName server, bool is_isolated) {
  const std::lock_guard lock(mutex_);
  Process& process = GetProcess(server);
  process.is_isolated_from_meta = is_isolated;
  for (const auto& relay : process.meta_relays) {
    relay->SetCondition(is_isolated ? kBlockedLink : LinkCondition());
  }
}

Status DisposableCluster::WaitUntilHealthy(Duration timeout) {
  const std::size_t server_count = directory_.ListProcesses(Role::kServer).size();
  return WaitUntil(
      [&](const ClusterSnapshot& snapshot) { return CheckHealth(snapshot, server_count); }, timeout,
      "the cluster is not healthy");
}

Status DisposableCluster::WaitUntilEmpty(Duration timeout) {
  return WaitUntil(CheckEmptiness, timeout, "the space of the deleted files has not returned");
}

Status DisposableCluster::Scrub(Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  const OutputPaths paths{directory_.GetPath("logs/scrub.json"),
                          directory_.GetPath("logs/scrub.log")};
  while (true) {
    SF_RETURN_IF_ERROR(WaitUntilHealthy(timeout));
    Status status = RunProgram(
        {executable_, "scrub", "--json", "--config", directory_.GetClientConfigPath()}, paths);
    SF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(paths.standard_output));
    const auto report = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
    // A later attempt would pass once the workload has overwritten the lost data.
    if (report.is_object() &&
        (report["unrecoverable_count"] != 0 || report["damaged_file_count"] != 0)) {
      return MakeError(EIO, "a scrub has found lost data: {}", report.dump());
    }
    if (status.ok()) return {};
    if (std::chrono::steady_clock::now() > deadline) {
      return MakeError(status.code(), "{} (log: {})", status.message(), paths.standard_error);
    }
  }
}

Status DisposableCluster::WaitUntil(const Function<Status(const ClusterSnapshot&)>& check,
                                    Duration timeout, std::string_view failure) {
  SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(directory_.GetClientConfigPath()));
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    SF_RETURN_IF_ERROR(InspectProcesses(UINT64_MAX));
    const Status status = check(monitor->TakeSnapshot(2s));
    if (status.ok()) return {};
    if (std::chrono::steady_clock::now() > deadline) {
      return status.WithContext(fmt::format("{} after {}", failure, FormatExactDuration(timeout)));
    }
    std::this_thread::sleep_for(100ms);
  }
}

Result<std::uint64_t> DisposableCluster::InspectProcesses(std::uint64_t max_server_memory) {
  const std::lock_guard lock(mutex_);
  std::uint64_t largest_size = 0;
  for (const Process& process : processes_) {
    if (!process.is_expected_to_run) continue;
    const ProcessName name = process.daemon.name();
    const std::optional<pid_t> pid = process.daemon.FindPid();
    if (!pid) {
      return MakeError(ECHILD, "{} exited: {}", name.ToString(), process.daemon.DescribeLog());
    }
    const std::uint64_t size = name.role == Role::kServer ? GetResidentSize(*pid) : 0;
    if (size > max_server_memory) {
      return MakeError(ENOMEM, "{} has {} of resident memory; the limit is {}", name.ToString(),
                       FormatSize(size), FormatSize(max_server_memory));
    }
    largest_size = std::max(largest_size, size);
  }
  return largest_size;
}

Status DisposableCluster::Launch(LocalLayout layout) {
  for (const char* name : {"logs", "run"}) {
    SF_RETURN_IF_ERROR(CreateDirectory(directory_.GetPath(name)));
  }
  SF_RETURN_IF_ERROR(CreateLocalLayout(directory_, std::move(layout), ports_));
  for (const Role role : {Role::kEtcd, Role::kMeta, Role::kServer}) {
    for (const ProcessName name : directory_.ListProcesses(role)) {
      Process& process = processes_.emplace_back(Process{Daemon(directory_, name)});
      if (role == Role::kServer) SF_RETURN_IF_ERROR(AddRelays(process));
      SF_RETURN_IF_ERROR(StartProcess(name));
    }
  }
  return {};
}

Status DisposableCluster::AddRelays(Process& server) {
  SF_ASSIGN_OR_RETURN(const MetadataAddresses metadata, ReadAddresses(directory_));
  SF_ASSIGN_OR_RETURN(const auto data_addresses, ports_.ReserveAddresses(2));
  SF_ASSIGN_OR_RETURN(const auto meta_addresses, ports_.ReserveAddresses(metadata.meta.size()));
  SF_ASSIGN_OR_RETURN(server.data_relay, Relay::Create(data_addresses[0], data_addresses[1]));
  for (std::size_t index = 0; index < meta_addresses.size(); ++index) {
    SF_ASSIGN_OR_RETURN(server.meta_relays.emplace_back(),
                        Relay::Create(meta_addresses[index], metadata.meta[index]));
  }
  server.arguments = {"--advertise=" + data_addresses[0], "--listen=" + data_addresses[1],
                      fmt::format("--meta={}", fmt::join(meta_addresses, ","))};
  return {};
}

DisposableCluster::Process& DisposableCluster::GetProcess(ProcessName name) {
  const auto process = std::ranges::find_if(processes_, [&](const Process& candidate) {
    return candidate.daemon.name().role == name.role && candidate.daemon.name().index == name.index;
  });
  SF_CHECK(process != processes_.end());
  return *process;
}

}  // namespace stripeflow::check
