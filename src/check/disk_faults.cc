#include "check/disk_faults.h"

#include <csignal>
#include <filesystem>

#include "base/scope_exit.h"
#include "check/bit_flips.h"
#include "check/child_process.h"

namespace stripeflow::check {
namespace {

constexpr std::size_t kFlipSampleCount = 2000;
// The superblock survives a truncation.
constexpr std::uint64_t kMinTruncatedSize = 1 * kMiB;
constexpr std::uint64_t kMaxTruncatedSize = 256 * kMiB;

struct TargetDisk {
  ProcessName server;
  std::string path;
};

Result<TargetDisk> DrawDisk(FaultContext& context) {
  SF_RETURN_IF_ERROR(context.WaitUntilHealthy());
  const ProcessName server = context.DrawProcess(Role::kServer);
  SF_ASSIGN_OR_RETURN(std::string path, context.cluster.directory().GetDataDirectory(server));
  return TargetDisk{server, std::move(path)};
}

// Stops the server with a crash or cleanly.
Status StopServer(FaultContext& context, ProcessName server) {
  return context.cluster.StopProcess(server, context.random.DrawPercent(50) ? SIGKILL : SIGTERM);
}

// The server takes another directory for a new disk, and the same directory for its own after a
// crash, so `keeps_directory` selects its path through registration and catch-up.
Status ReplaceContents(const std::string& path, const std::optional<std::string>& source_path,
                       bool keeps_directory) {
  namespace fs = std::filesystem;
  try {
    for (const auto& entry : fs::directory_iterator(path)) fs::remove_all(entry);
    if (!keeps_directory) fs::remove(path);
    if (!source_path) return {};
    if (!keeps_directory) {
      fs::rename(*source_path, path);
      return {};
    }
    for (const auto& entry : fs::directory_iterator(*source_path)) {
      fs::rename(entry, path / entry.path().filename());
    }
    fs::remove(*source_path);
    return {};
  } catch (const fs::filesystem_error& error) {
    return {error.code().value(), error.what()};
  }
}

// Kills the server, and restarts it with the contents of the directory `source_path`, or with none.
Status ReplaceDisk(FaultContext& context, const TargetDisk& disk,
                   const std::optional<std::string>& source_path) {
  SF_RETURN_IF_ERROR(context.cluster.StopProcess(disk.server, SIGKILL));
  SF_RETURN_IF_ERROR(
      ReplaceContents(disk.path, source_path, /*keeps_directory=*/context.random.DrawPercent(50)));
  return context.cluster.StartProcess(disk.server);
}

// Copies the directory while the server is paused, and lets the server run for a random time.
Result<std::string> TakeAgedCopy(FaultContext& context, const TargetDisk& disk) {
  std::string copy_path = disk.path + ".copy";
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(disk.server, SIGSTOP));
  // The signal is asynchronous, and so are the disk writes that the server has submitted.
  std::this_thread::sleep_for(200ms);
  const Status copy_status = RunProgram({"cp", "-a", "--sparse=always", disk.path, copy_path});
  SF_RETURN_IF_ERROR(context.cluster.SendSignal(disk.server, SIGCONT));
  SF_RETURN_IF_ERROR(copy_status);
  context.SleepRandomly();
  return copy_path;
}

// Reads repair the data that they meet, so only the loss of a disk exposes data that is still
// absent when the cluster is healthy again.
Status RestartAndLoseDisk(FaultContext& context, ProcessName server) {
  SF_RETURN_IF_ERROR(context.cluster.StartProcess(server));
  return EmptyDisk(context);
}

// Replaces the entry `name` of a data directory with an older copy, and keeps the other entries.
Status RestoreEntry(FaultContext& context, const std::string& name) {
  SF_ASSIGN_OR_RETURN(const TargetDisk disk, DrawDisk(context));
  SF_ASSIGN_OR_RETURN(const std::string copy_path, TakeAgedCopy(context, disk));
  SF_RETURN_IF_ERROR(StopServer(context, disk.server));
  SF_RETURN_IF_ERROR(RunProgram({"rm", "-r", "--", disk.path + "/" + name}));
  SF_RETURN_IF_ERROR(RunProgram({"mv", "--", copy_path + "/" + name, disk.path}));
  SF_RETURN_IF_ERROR(RunProgram({"rm", "-r", "--", copy_path}));
  return RestartAndLoseDisk(context, disk.server);
}

// Clients can reach the old process throughout, and it learns of its replacement only at the end.
Status SupersedeProcess(FaultContext& context, ProcessName server, const std::string& new_path) {
  DisposableCluster& cluster = context.cluster;
  const Duration timeout = context.options.recovery_timeout;
  const std::optional<pid_t> old_pid = Daemon(cluster.directory(), server).FindPid();
  if (!old_pid) return MakeError(ECHILD, "{} exited", server.ToString());
  const ScopeExit end_old_process([&] {
    ::kill(*old_pid, SIGKILL);
    WaitForProcess(*old_pid);
  });
  cluster.SetIsolatedFromMeta(server, true);
  if (context.random.DrawPercent(50)) ::kill(*old_pid, SIGSTOP);
  SF_RETURN_IF_ERROR(cluster.StartReplacement(server, new_path, timeout));
  context.SleepRandomly();
  ::kill(*old_pid, SIGCONT);
  context.SleepRandomly();
  cluster.SetIsolatedFromMeta(server, false);
  if (WaitForExit(*old_pid, timeout)) return {};
  return MakeError(ETIMEDOUT, "the replaced process of {} has not exited", server.ToString());
}

Status EmptyDomains(FaultContext& context, std::uint32_t count) {
  SF_RETURN_IF_ERROR(context.WaitUntilHealthy());
  const std::vector<ProcessName> servers = context.DrawDomains(count);
  for (const ProcessName server : servers) {
    SF_RETURN_IF_ERROR(context.cluster.StopProcess(server, SIGKILL));
  }
  for (const ProcessName server : servers) SF_RETURN_IF_ERROR(StartOnEmptyDisk(context, server));
  return {};
}

}  // namespace

Status EmptyDisk(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const TargetDisk disk, DrawDisk(context));
  return ReplaceDisk(context, disk, std::nullopt);
}

Status StartOnEmptyDisk(FaultContext& context, ProcessName server) {
  SF_ASSIGN_OR_RETURN(const std::string path, context.cluster.directory().GetDataDirectory(server));
  SF_RETURN_IF_ERROR(ReplaceContents(path, std::nullopt, /*keeps_directory=*/false));
  return context.cluster.StartProcess(server);
}

Status EmptyDomain(FaultContext& context) { return EmptyDomains(context, 1); }

Status EmptyTwoDomains(FaultContext& context) { return EmptyDomains(context, 2); }

Status DeleteIndex(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const TargetDisk disk, DrawDisk(context));
  SF_RETURN_IF_ERROR(StopServer(context, disk.server));
  SF_RETURN_IF_ERROR(
      ReplaceContents(disk.path + "/index", std::nullopt, /*keeps_directory=*/false));
  return context.cluster.StartProcess(disk.server);
}

Status RollBackDisk(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const TargetDisk disk, DrawDisk(context));
  SF_ASSIGN_OR_RETURN(const std::string copy_path, TakeAgedCopy(context, disk));
  SF_RETURN_IF_ERROR(ReplaceDisk(context, disk, copy_path));
  return context.WaitUntilHealthy();
}

Status RollBackLog(FaultContext& context) { return RestoreEntry(context, "log"); }

Status RollBackIndex(FaultContext& context) { return RestoreEntry(context, "index"); }

Status TruncateLog(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const TargetDisk disk, DrawDisk(context));
  SF_RETURN_IF_ERROR(StopServer(context, disk.server));
  const std::uint64_t size = context.random.DrawLogUniform(kMinTruncatedSize, kMaxTruncatedSize);
  context.recorder.RecordEvent(fmt::format("FAULT {} size={}", context.fault_name, size));
  SF_RETURN_IF_ERROR(
      RunProgram({"truncate", fmt::format("--size=<{}", size), "--", disk.path + "/log"}));
  return RestartAndLoseDisk(context, disk.server);
}

Status ReplaceServer(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const TargetDisk disk, DrawDisk(context));
  const std::string new_path = disk.path + ".new";
  SF_RETURN_IF_ERROR(SupersedeProcess(context, disk.server, new_path));
  // The new disk moves to the old host, so that later faults reach it.
  return ReplaceDisk(context, disk, new_path);
}

Status CorruptDisk(FaultContext& context) {
  SF_ASSIGN_OR_RETURN(const TargetDisk disk, DrawDisk(context));
  SF_RETURN_IF_ERROR(StopServer(context, disk.server));
  // The bytes of a failed write may have no parity, so a flip there could justify EIO.
  const PatternMatcher matcher = context.workload.CreateAcknowledgedDataMatcher();
  SF_ASSIGN_OR_RETURN(const std::size_t flipped_count,
                      FlipBits(disk.path + "/log", matcher, kFlipSampleCount, context.random));
  context.recorder.RecordEvent(
      fmt::format("FAULT {} flipped_count={}", context.fault_name, flipped_count));
  SF_RETURN_IF_ERROR(context.cluster.StartProcess(disk.server));
  context.SleepRandomly();
  return context.cluster.Scrub(context.options.recovery_timeout);
}

}  // namespace stripeflow::check
