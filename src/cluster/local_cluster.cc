#include "cluster/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>
#include <thread>

#include "cluster/cluster_monitor.h"
#include "cluster/daemon.h"
#include "protocol/lost_domains.h"
#include "protocol/meta_witness_messages.h"
#include "tools/file_tree.h"

namespace stripeflow {
namespace {

constexpr std::array kRoles = {Role::kEtcd, Role::kMeta, Role::kServer};
constexpr Duration kPollInterval = 25ms;
constexpr Duration kReportInterval = 10s;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kServerStopTimeout = 30s;
// A stopping etcd leader waits for a successor, in vain if all members stop. Its log is durable.
constexpr Duration kMetadataStopTimeout = 2s;

Result<FileDescriptor> LockDirectory(const ClusterDirectory& directory) {
  FileDescriptor lock(::open(directory.path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.is_valid() && ::flock(lock.get(), LOCK_EX) == 0) return lock;
  return MakeSystemError("cannot lock " + directory.path());
}

Status CreateDirectories(const std::string& path) {
  return MakeDirectories(*CreateLocalFileSystem(), path);
}

bool IsMissingOrEmpty(const std::string& path) {
  std::error_code error;
  return std::filesystem::is_empty(path, error) || error == std::errc::no_such_file_or_directory;
}

std::vector<Daemon> ListDaemons(const ClusterDirectory& directory, Role role) {
  std::vector<Daemon> daemons;
  for (const ProcessName name : directory.ListProcesses(role))
    daemons.emplace_back(directory, name);
  return daemons;
}

bool IsStopped(const ClusterDirectory& directory) {
  return std::ranges::none_of(kRoles, [&](Role role) {
    return std::ranges::any_of(ListDaemons(directory, role),
                               [](const Daemon& daemon) { return daemon.FindPid().has_value(); });
  });
}

Status StopProcesses(const ClusterDirectory& directory) {
  SF_RETURN_IF_ERROR(StopDaemons(ListDaemons(directory, Role::kServer), kServerStopTimeout));
  SF_RETURN_IF_ERROR(StopDaemons(ListDaemons(directory, Role::kMeta), kMetadataStopTimeout));
  return StopDaemons(ListDaemons(directory, Role::kEtcd), kMetadataStopTimeout);
}

// Starts a cluster's processes, each at most once, and waits until they serve.
class Launcher {
 public:
  Launcher(const ClusterDirectory& directory, const LaunchOptions& options)
      : directory_(directory),
        options_(options),
        deadline_(std::chrono::steady_clock::now() + options.timeout) {}

  Status Run() {
    SF_ASSIGN_OR_RETURN(monitor_, ClusterMonitor::Create(directory_.GetClientConfigPath()));
    AddProcesses(Role::kEtcd);
    AddProcesses(Role::kMeta);
    SF_RETURN_IF_ERROR(WaitUntilReady(&Launcher::CheckMetadata));
    SF_ASSIGN_OR_RETURN(view_, monitor_->CallMeta(GetClusterViewRequest(), options_.timeout));
    SF_RETURN_IF_ERROR(options_.accepts_data_loss ? StopWaitingServers() : CheckDisksArePresent());
    AddProcesses(Role::kServer);
    SF_RETURN_IF_ERROR(WaitUntilReady(&Launcher::CheckServers));
    SF_RETURN_IF_ERROR(monitor_->CallMeta(UpdateWitnessesRequest(), options_.timeout));
    // Each metadata service now has every server in its view, for the layouts of new files.
    return WaitUntilReady(&Launcher::CheckMetadata);
  }

 private:
  struct Process {
    Daemon daemon;
    bool is_started = false;
  };

  void AddProcesses(Role role) {
    for (Daemon& daemon : ListDaemons(directory_, role)) processes_.push_back({std::move(daemon)});
  }

  // Only a new process can accept a loss.
  Status StopWaitingServers() {
    std::vector<Daemon> daemons = ListDaemons(directory_, Role::kServer);
    std::erase_if(daemons, [&](const Daemon& daemon) {
      const ServerInfo* server = view_.FindServer(daemon.name().index);
      return server == nullptr || server->HasLiveDisk() || server->shard.is_evacuating;
    });
    return StopDaemons(daemons, kServerStopTimeout);
  }

  // The servers would wait for each other until the timeout.
  Status CheckDisksArePresent() const {
    std::vector<ServerId> lost_servers;
    std::string first_path;
    for (const ProcessName name : directory_.ListProcesses(Role::kServer)) {
      const ServerInfo* server = view_.FindServer(name.index);
      SF_ASSIGN_OR_RETURN(const std::string path, directory_.GetDataDirectory(name));
      if (server == nullptr || server->shard.is_rebuilt || !IsMissingOrEmpty(path)) continue;
      if (lost_servers.empty()) first_path = path;
      lost_servers.push_back(name.index);
      if (CountLostDomains(view_, lost_servers) > GetLossBudget(view_)) {
        return MakeError(ENOMEDIUM,
                         "the data directories {} and {} are missing or empty; mount the disks, "
                         "or give their data up with --accept-data-loss",
                         first_path, path);
      }
    }
    return {};
  }

  std::vector<std::string> GetExtraArguments(ProcessName name) const {
    if (!options_.accepts_data_loss || name.role != Role::kServer ||
        view_.FindServer(name.index) == nullptr) {
      return {};
    }
    return {"replace", "--accept-data-loss"};
  }

  // A process that was killed just before this command may still have been running at the previous
  // call, so each call can start processes.
  Status SuperviseProcesses() {
    Status failure;
    for (Process& process : processes_) {
      if (process.daemon.FindPid()) continue;
      if (!std::exchange(process.is_started, true)) {
        SF_RETURN_IF_ERROR(
            process.daemon.Start(options_.executable, GetExtraArguments(process.daemon.name())));
      } else if (failure.ok()) {
        failure = MakeError(ECHILD, "{} exited: {}", process.daemon.name().ToString(),
                            process.daemon.DescribeLog());
      }
    }
    return failure;
  }

  Status WaitUntilReady(Status (Launcher::*check)()) {
    TimePoint report_time = std::chrono::steady_clock::now() + kReportInterval;
    while (true) {
      SF_RETURN_IF_ERROR(SuperviseProcesses());
      const Status status = (this->*check)();
      if (status.ok()) return {};
      if (status.code() == EPROTONOSUPPORT) {
        return status.WithContext("another release is running; run \"cluster down\" first");
      }
      const TimePoint now = std::chrono::steady_clock::now();
      if (now > report_time) {
        options_.on_wait(status.message());
        report_time = now + kReportInterval;
      }
      if (now > deadline_) {
        return MakeError(ETIMEDOUT, "not serving after --timeout {}: {}; the logs are in {}",
                         FormatExactDuration(options_.timeout), status.message(),
                         directory_.GetPath("logs"));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  Status CheckMetadata() {
    for (const std::string& address : monitor_->config().meta_addresses) {
      SF_RETURN_IF_ERROR(
          monitor_->ProbeMeta(address, kProbeTimeout).WithContext("metadata service"));
    }
    return {};
  }

  Status CheckServers() {
    const ClusterSnapshot snapshot = monitor_->TakeSnapshot(kProbeTimeout);
    SF_RETURN_IF_ERROR(snapshot.metadata_status);
    for (const ProcessName name : directory_.ListProcesses(Role::kServer)) {
      const ServerSnapshot* server = snapshot.FindServer(name.index);
      if (server == nullptr) return MakeError(EAGAIN, "{} has not registered", name.ToString());
      if (!server->IsServing() && !server->info.shard.is_evacuating) {
        return MakeError(EAGAIN, "{} is {}", name.ToString(), server->GetState());
      }
    }
    return {};
  }

  const ClusterDirectory& directory_;
  const LaunchOptions& options_;
  const TimePoint deadline_;
  std::unique_ptr<ClusterMonitor> monitor_;
  ClusterView view_;  // From before the start of the storage servers.
  std::vector<Process> processes_;
};

// Returns the data directories that do not exist yet.
Result<std::vector<std::string>> ListMissingDataDirectories(const ClusterDirectory& directory) {
  std::vector<std::string> paths;
  for (const Role role : {Role::kEtcd, Role::kServer}) {
    for (const ProcessName name : directory.ListProcesses(role)) {
      SF_ASSIGN_OR_RETURN(std::string path, directory.GetDataDirectory(name));
      if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) paths.push_back(std::move(path));
    }
  }
  return paths;
}

// Undoes a failed creation, so that the command can be repeated with other options.
void RemoveNewCluster(const ClusterDirectory& directory, std::vector<std::string> created_paths) {
  if (!StopProcesses(directory).ok()) return;
  created_paths.push_back(directory.GetClientConfigPath());
  created_paths.push_back(directory.GetServerDefaultsPath());
  for (const Role role : kRoles) {
    for (const ProcessName name : directory.ListProcesses(role)) {
      created_paths.push_back(directory.GetConfigPath(name));
    }
  }
  std::error_code ignored;
  for (const std::string& path : created_paths) std::filesystem::remove_all(path, ignored);
}

Status CreateCluster(const ClusterDirectory& directory, const LocalLayout& layout,
                     Launcher& launcher) {
  for (const Role role : kRoles) {
    const std::vector<ProcessName> names = directory.ListProcesses(role);
    if (names.empty()) continue;
    return MakeError(EEXIST, "{} exists, but {} is missing", directory.GetConfigPath(names.front()),
                     directory.GetClientConfigPath());
  }
  SF_RETURN_IF_ERROR(CreateDirectories(directory.GetPath("run")));
  PortReservation ports;
  std::vector<std::string> created_paths;
  Status status = [&] {
    SF_RETURN_IF_ERROR(CreateLocalLayout(directory, layout, ports));
    SF_ASSIGN_OR_RETURN(created_paths, ListMissingDataDirectories(directory));
    return launcher.Run();
  }();
  if (!status.ok()) RemoveNewCluster(directory, std::move(created_paths));
  return status;
}

}  // namespace

Status StartLocalCluster(const ClusterDirectory& directory, const LocalLayout& layout,
                         const LaunchOptions& options) {
  SF_RETURN_IF_ERROR(CreateDirectories(directory.path()));
  SF_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  SF_RETURN_IF_ERROR(CreateDirectories(directory.GetPath("logs")));
  Launcher launcher(directory, options);
  if (!directory.HasCluster()) return CreateCluster(directory, layout, launcher);
  SF_RETURN_IF_ERROR(directory.CheckLocalCluster());
  SF_RETURN_IF_ERROR(UpdateLocalLayout(directory, layout, IsStopped(directory)));
  return launcher.Run();
}

Status StopLocalCluster(const ClusterDirectory& directory) {
  SF_RETURN_IF_ERROR(directory.CheckLocalCluster());
  SF_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  return StopProcesses(directory);
}

}  // namespace stripeflow
