#include "cluster/diagnosis.h"
#include "protocol/meta_space_messages.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/text_file.h"
#include "cluster/damaged_files.h"
#include "cluster/file_diagnosis.h"
#include "cluster/protection.h"
#include "cluster/rollback_diagnosis.h"
#include "config/toml_file.h"
#include "config/units.h"
#include "protocol/lost_domains.h"
#include "protocol/meta_witness_messages.h"
#include "protocol/rebuild_reserve.h"
#include "protocol/shard_map.h"

namespace stripeflow {
namespace {

// A server needs one descriptor for each client process, and a burst of them connects at once.
constexpr std::uint64_t kMinDescriptorLimit = 16384;
constexpr std::uint64_t kMinListenBacklog = 4096;
// 16 MiB, and a page for a buffer that is not aligned.
constexpr std::uint64_t kMinFusePageLimit = 4097;
constexpr int kFlushSampleCount = 9;
constexpr Duration kMaxFlushLatency = 50ms;
constexpr Duration kProbeTimeout = 3s;
constexpr std::uint64_t kMinAvailablePercent = 10;

Finding MakeFinding(std::string check, bool is_ok, Severity severity, std::string observation,
                    std::string advice) {
  return {std::move(check), is_ok ? Severity::kOk : severity, std::move(observation),
          is_ok ? "" : std::move(advice)};
}

bool IsInPath(const std::string& program) {
  const char* path = std::getenv("PATH");
  std::istringstream directories(path != nullptr ? path : "");
  for (std::string directory; std::getline(directories, directory, ':');) {
    if (::access(fmt::format("{}/{}", directory, program).c_str(), X_OK) == 0) return true;
  }
  return false;
}

Finding CheckDescriptorLimit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return MakeFinding("descriptors", limit.rlim_max >= kMinDescriptorLimit, Severity::kWarning,
                     fmt::format("the hard limit is {}", limit.rlim_max),
                     fmt::format("a server needs one for each client process: raise nofile in "
                                 "/etc/security/limits.conf or LimitNOFILE to at least {}",
                                 kMinDescriptorLimit));
}

Result<std::uint64_t> ReadKernelSetting(const std::string& path) {
  const Result<std::string> text = ReadTextFile(path);
  return text.ok() ? ParseUnsigned(text->substr(0, text->find('\n'))) : text.status();
}

Finding CheckFuseRequestSize() {
  const Result<std::uint64_t> limit = ReadKernelSetting("/proc/sys/fs/fuse/max_pages_limit");
  return MakeFinding(
      "fuse requests", !limit.ok() || *limit >= kMinFusePageLimit, Severity::kWarning,
      limit.ok() ? fmt::format("fs.fuse.max_pages_limit is {}", *limit)
                 : "this kernel has no setting for their size",
      fmt::format(
          "for faster large calls, run this before mounting: sysctl fs.fuse.max_pages_limit={}",
          kMinFusePageLimit));
}

Finding CheckListenBacklog() {
  const Result<std::uint64_t> size = ReadKernelSetting("/proc/sys/net/core/somaxconn");
  return MakeFinding(
      "listen backlog", size.ok() && *size >= kMinListenBacklog, Severity::kWarning,
      size.ok() ? fmt::format("net.core.somaxconn is {}", *size) : size.status().message(),
      fmt::format("on servers, run: sysctl net.core.somaxconn={}", kMinListenBacklog));
}

Finding CheckFuse() {
  if (!FileDescriptor(::open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_valid()) {
    return {
        "fuse", Severity::kWarning, MakeSystemError("cannot open /dev/fuse").message(),
        "to mount, run \"modprobe fuse\", or give the container and the user access to /dev/fuse"};
  }
  const bool has_helper = IsInPath("fusermount3");
  return MakeFinding(
      "fuse", has_helper, Severity::kWarning,
      has_helper ? "/dev/fuse and fusermount3 are available" : "fusermount3 is not in $PATH",
      "to mount, install the package fuse3");
}

Finding CheckEtcd() {
  const bool is_installed = IsInPath("etcd");
  return MakeFinding("etcd", is_installed, Severity::kWarning,
                     is_installed ? "etcd is in $PATH" : "etcd is not in $PATH",
                     "on metadata hosts and for \"cluster up\", install the package etcd-server");
}

// Returns the median time of a block write and its flush.
Result<Duration> MeasureFlushLatency(const FileDescriptor& file) {
  alignas(kBlockSize) std::array<std::byte, kBlockSize> block{};
  std::vector<Duration> latencies;
  for (int index = 0; index < kFlushSampleCount; ++index) {
    const auto start_time = std::chrono::steady_clock::now();
    if (::pwrite(file.get(), block.data(), block.size(), 0) < 0 || ::fdatasync(file.get()) != 0) {
      return MakeSystemError("cannot write");
    }
    latencies.push_back(std::chrono::steady_clock::now() - start_time);
  }
  std::ranges::sort(latencies);
  return latencies[latencies.size() / 2];
}

const char* GetMetaAdvice(const Status& error) {
  if (error.code() == EACCES) return "copy the cluster's key file to this host";
  if (error.code() == EPROTONOSUPPORT) return "install the same release on every host, and restart";
  return "start the metadata service and a majority of the etcd members, or check the firewall";
}

void CheckServer(const ServerSnapshot& server, bool is_protected, std::vector<Finding>& findings) {
  const std::string check = fmt::format("server-{}", server.info.id);
  if (!server.status.ok()) {
    findings.push_back({check, Severity::kError, server.status.status().message(),
                        server.info.is_live
                            ? "it sends heartbeats: check its descriptor limit, its advertised "
                              "address and the firewall"
                            : "start the server, or check its host and the network"});
    return;
  }
  if (!server.status->connection_error.empty()) {
    findings.push_back({check, Severity::kError,
                        "it has recently refused connections: " + server.status->connection_error,
                        "raise its nofile limit or LimitNOFILE, and restart it"});
  }
  if (server.info.IsActing()) {
    const bool is_rebuilt = server.info.shard.is_rebuilt;
    findings.push_back(
        {check, is_rebuilt ? Severity::kWarning : Severity::kError,
         fmt::format("it has failed over to server {}, and its data is {}{}",
                     server.info.shard.acting_owner, is_rebuilt ? "rebuilt" : "not rebuilt yet",
                     is_rebuilt || is_protected ? "" : ", so a further loss makes reads wait"),
         "start it again or replace it, or remove it with \"stripeflow server drain --migrate\""});
    return;
  }
  if (server.GetState() != "healthy") {
    findings.push_back(
        {check, server.IsServing() ? Severity::kWarning : Severity::kError,
         fmt::format("its state is {}", server.GetState()),
         "follow it with \"stripeflow top\", and read its log if the state persists"});
  }
  if (server.IsSlow()) {
    findings.push_back(
        {check, Severity::kWarning, "it is much slower than its peers",
         "run \"stripeflow doctor --disks\" on its host, and check its link and CPU"});
  }
  const SpaceStatus& space = server.status->space;
  if (space.available_bytes < space.capacity_bytes / 100 * kMinAvailablePercent) {
    findings.push_back({check, Severity::kWarning,
                        fmt::format("only {} is available", FormatSize(space.available_bytes)),
                        "delete files, or raise its capacity and restart it"});
  }
}

// The largest failure domains that parity covers must fit into the others.
void CheckRoomOfServers(const ClusterSnapshot& snapshot, std::vector<Finding>& findings) {
  std::vector<SpaceStatus> spaces;
  std::map<std::uint64_t, std::uint64_t> used_bytes;              // By domain.
  const bool has_one_domain = snapshot.view.CountDomains() == 1;  // Then each disk is rebuilt.
  const auto get_domain = [&](const ServerSnapshot& server) {
    return has_one_domain ? server.info.id : server.info.GetDomain();
  };
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.IsServing()) used_bytes[get_domain(server)] += server.status->space.used_bytes;
  }
  const std::size_t budget = GetLossBudget(snapshot.view);
  if (!snapshot.view.has_failover || used_bytes.size() <= budget) return;
  // An absent disk counts as one of the size of the largest domain, and is rebuilt on all others.
  const bool has_absent_disk =
      std::ranges::any_of(snapshot.view.servers, &ServerInfo::HasAbsentDisk);
  const std::size_t loss_count =
      has_absent_disk ? 1 : std::min(budget, used_bytes.size() - budget - 1);
  if (loss_count == 0) return;
  std::uint64_t lost_bytes = 0;
  for (std::size_t step = 0; step < loss_count; ++step) {
    const auto largest =
        std::ranges::max_element(used_bytes, {}, [](const auto& entry) { return entry.second; });
    lost_bytes += largest->second;
    if (!has_absent_disk) used_bytes.erase(largest);
  }
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.IsServing() && used_bytes.contains(get_domain(server)))
      spaces.push_back(server.status->space);
  }
  const SpaceStatus total = SumSpace(spaces);
  if (HasRoomForRebuild(total, lost_bytes)) return;
  findings.push_back(
      {"rebuild room", Severity::kWarning,
       fmt::format(
           "{} {}, and the others have {} available",
           loss_count == 1 ? "a lost failure domain needs" : "two lost failure domains need",
           FormatSize(lost_bytes), FormatSize(total.available_bytes + total.reserved_bytes)),
       "delete files or add servers; until then a lost server's data is not rebuilt"});
}

void CheckBlockedFiles(ClusterMonitor& monitor, const ClusterSnapshot& snapshot,
                       std::vector<Finding>& findings) {
  std::set<FileId> ids;
  for (const ServerSnapshot& server : snapshot.servers) {
    if (server.GetBlockedFile() != 0) ids.insert(server.GetBlockedFile());
  }
  std::vector<ListedFile> files;
  // Other checks report a metadata service that does not answer.
  std::ignore = FindPaths(monitor, ids, kProbeTimeout, files);
  for (const ListedFile& file : files) {
    findings.push_back(
        {"blocked rebuild", Severity::kError,
         fmt::format("sf:{} has data that cannot be recovered without an absent disk", file.path),
         "start that disk's server and run \"stripeflow scrub\", or remove the file"});
  }
}

void CheckDamage(ClusterMonitor& monitor, const ClusterSnapshot& snapshot,
                 std::vector<Finding>& findings) {
  std::vector<ServerInfo> servers;
  for (const ServerInfo& info : snapshot.view.servers) {
    const ServerSnapshot& server = *snapshot.FindServer(info.id);
    if (server.IsServing() || (info.IsActing() && server.status.ok())) servers.push_back(info);
  }
  const auto [files, completeness] = ListDamagedFiles(monitor, servers, kProbeTimeout);
  if (!files.empty()) {
    findings.push_back(
        {"damaged files", Severity::kError,
         fmt::format("{} with ranges that cannot be read, such as sf:{}", files.size(),
                     files.front().path),
         "list them with \"stripeflow damaged\", then restore, overwrite or remove them"});
  } else if (!completeness.ok()) {
    findings.push_back({"damaged files", Severity::kWarning, "unknown: " + completeness.message(),
                        "run \"stripeflow damaged\""});
  }
}

// It also waits for the replacement of witnesses, so that those of a rebuilt domain have left when
// the caller reports the cluster as protected.
void CheckWitnesses(ClusterMonitor& monitor, std::vector<Finding>& findings) {
  const Status status = monitor.CallMeta(UpdateWitnessesRequest(), kProbeTimeout).status();
  if (status.code() != kWitnessesDownError) return;
  findings.push_back({"witnesses", Severity::kError, status.message(),
                      "start those servers, on empty disks if theirs are lost"});
}

void CheckMetadataSpace(ClusterMonitor& monitor, std::vector<Finding>& findings) {
  const Result<MetadataSpace> space = monitor.CallMeta(GetMetadataSpaceRequest(), kProbeTimeout);
  if (!space.ok()) {
    findings.push_back({"etcd", Severity::kWarning,
                        "its size is unknown: " + space.status().message(),
                        GetMetaAdvice(space.status())});
    return;
  }
  for (const std::string& address : space->unreachable_members) {
    findings.push_back({"etcd", Severity::kWarning,
                        fmt::format("the member at {} does not answer", address),
                        "start it, or see \"Replace an etcd member\" in operations.md"});
  }
  const std::uint64_t free_count = space->GetFreeFileCount();
  if (free_count * 100 > space->GetFileCapacity() * kMinAvailablePercent) return;
  const char* state = free_count > 0 ? "is nearly full" : "is full, so creates fail";
  findings.push_back({"etcd", free_count > 0 ? Severity::kWarning : Severity::kError,
                      fmt::format("it {}: {} of its quota of {} are used, and creates stop at {}",
                                  space->has_alarm ? "is full, and refuses all writes" : state,
                                  FormatSize(space->used_bytes), FormatSize(space->quota_bytes),
                                  FormatSize(space->GetCreateLimit())),
                      "delete files, or see \"Full etcd\" in operations.md"});
}

}  // namespace

// A rebuild stays within its pool and those linked to it.
void CheckRebuildRoom(const ClusterSnapshot& snapshot, std::vector<Finding>& findings) {
  const ClusterView& view = snapshot.view;
  if (view.pool_links.empty()) return CheckRoomOfServers(snapshot, findings);
  for (const PoolSet pools : std::set(view.pool_links.begin(), view.pool_links.end())) {
    const auto is_outside = [pools](const ServerInfo& server) {
      return server.pool == kNoPool || (pools & MakePoolSet(server.pool)) == 0;
    };
    ClusterSnapshot part = snapshot;
    std::erase_if(part.view.servers, is_outside);
    std::erase_if(part.servers,
                  [&](const ServerSnapshot& server) { return is_outside(server.info); });
    CheckRoomOfServers(part, findings);
  }
}

std::vector<Finding> ListClusterProblems(ClusterMonitor& monitor, const ClusterSnapshot& snapshot) {
  std::vector<Finding> findings;
  const bool is_protected = AssessProtection(snapshot).exposure.empty();
  for (const ServerSnapshot& server : snapshot.servers) CheckServer(server, is_protected, findings);
  CheckRebuildRoom(snapshot, findings);
  if (!snapshot.metadata_status.ok()) return findings;
  if (snapshot.view.servers.empty()) {
    findings.push_back(
        {"servers", Severity::kError, "etcd lists no storage server",
         "in a new cluster start one, and otherwise mount etcd's disks or restore its backup"});
    return findings;
  }
  CheckWitnesses(monitor, findings);
  CheckMetadataSpace(monitor, findings);
  CheckBlockedFiles(monitor, snapshot, findings);
  CheckDamage(monitor, snapshot, findings);
  CheckRollbacks(monitor, snapshot, kProbeTimeout, findings);
  CheckServerSets(monitor, snapshot, kProbeTimeout, findings);
  return findings;
}

std::vector<Finding> DiagnoseHost() {
  return {CheckDescriptorLimit(), CheckListenBacklog(), CheckFuse(), CheckFuseRequestSize(),
          CheckEtcd()};
}

std::vector<Finding> DiagnoseDisk(const std::string& directory) {
  std::string path = directory + "/.stripeflow-doctor-XXXXXX";
  const FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  struct statfs file_system {};
  if (!file.is_valid() || ::unlink(path.c_str()) != 0 || ::fstatfs(file.get(), &file_system) != 0) {
    return {{"disk", Severity::kError, MakeSystemError("cannot write to " + directory).message(),
             "mount the disk and make the directory writable for the server's user"}};
  }
  const bool is_memory = file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC;
  if (is_memory) {
    return {{"disk", Severity::kWarning, directory + " is in memory",
             "data there does not survive a reboot: use a disk, except for benchmarks"}};
  }
  const bool is_direct = ::fcntl(file.get(), F_SETFL, O_DIRECT) == 0;
  const Result<Duration> latency = MeasureFlushLatency(file);
  return {
      MakeFinding("direct I/O", is_direct, Severity::kWarning,
                  fmt::format("{} in {}", is_direct ? "supported" : "not supported", directory),
                  "servers fall back to slower buffered I/O: use ext4 or XFS"),
      MakeFinding("flush latency", latency.ok() && *latency <= kMaxFlushLatency,
                  latency.ok() ? Severity::kWarning : Severity::kError,
                  fmt::format("{} in {}",
                              latency.ok() ? FormatDuration(*latency) : latency.status().message(),
                              directory),
                  "every write waits for a flush: check the disk's health and load, or use one "
                  "with a protected write cache")};
}

std::vector<Finding> DiagnoseServerDisks(const ClusterDirectory& directory) {
  struct FileSystemUse {
    std::string path;
    std::uint64_t size = 0;
    std::uint64_t capacity = 0;
  };
  std::map<dev_t, FileSystemUse> uses;
  for (const ProcessName server : directory.ListProcesses(Role::kServer)) {
    const Result<ConfigFile> config = ConfigFile::Load(directory.GetConfigPath(server));
    const Result<std::string> path = directory.GetDataDirectory(server);
    struct stat status {};
    struct statfs space {};
    if (!config.ok() || !path.ok() || ::stat(path->c_str(), &status) != 0 ||
        ::statfs(path->c_str(), &space) != 0) {
      continue;
    }
    const Result<std::uint64_t> capacity = ParseSize(config->Get("capacity"));
    FileSystemUse& use =
        uses.try_emplace(status.st_dev, FileSystemUse{*path, space.f_blocks * space.f_frsize})
            .first->second;
    if (capacity.ok()) use.capacity += *capacity;
  }
  std::vector<Finding> findings;
  for (const auto& [device, use] : uses) {
    std::ranges::move(DiagnoseDisk(use.path), std::back_inserter(findings));
    findings.push_back(MakeFinding(
        "capacity", use.capacity < use.size, Severity::kWarning,
        fmt::format("{} on the file system of {}, which has {}", FormatSize(use.capacity), use.path,
                    FormatSize(use.size)),
        "mount the right disk, or lower the capacity to 95% of the file system's size"));
  }
  return findings;
}

std::vector<Finding> DiagnoseCluster(const std::string& config_path) {
  const Result<std::unique_ptr<ClusterMonitor>> monitor = ClusterMonitor::Create(config_path);
  if (!monitor.ok()) {
    // A host may be checked before its cluster exists.
    const bool is_configured = FindClientConfig(config_path).ok();
    return {{"configuration", is_configured ? Severity::kError : Severity::kWarning,
             monitor.status().message(), "the cluster was not checked: correct the configuration"}};
  }
  std::vector<Finding> findings;
  bool has_meta = false;
  for (const std::string& address : (*monitor)->config().meta_addresses) {
    const Status status = (*monitor)->ProbeMeta(address, kProbeTimeout);
    has_meta |= status.ok();
    findings.push_back(MakeFinding("meta", status.ok(), Severity::kError,
                                   status.ok() ? address + " answers" : status.message(),
                                   GetMetaAdvice(status)));
  }
  if (!has_meta) return findings;
  const ClusterSnapshot snapshot = (*monitor)->TakeSnapshot(kProbeTimeout);
  const auto answer_count = std::ranges::count_if(
      snapshot.servers, [](const ServerSnapshot& server) { return server.status.ok(); });
  findings.push_back(
      MakeFinding("servers", answer_count > 0, Severity::kError,
                  fmt::format("{} of {} answer", answer_count, snapshot.servers.size()),
                  "start the storage servers"));
  std::ranges::move(ListClusterProblems(**monitor, snapshot), std::back_inserter(findings));
  return findings;
}

}  // namespace stripeflow
