#include <csignal>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <random>

#include "check/check_run.h"
#include "check/worker_process.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/signals.h"
#include "config/client_config.h"
#include "config/units.h"

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kMaxThreadCount = 8;

using Counts = std::map<std::string, std::uint64_t>;

std::uint64_t SumCounts(const Counts& counts) {
  std::uint64_t sum = 0;
  for (const auto& entry : counts) sum += entry.second;
  return sum;
}

std::string FormatCounts(const Counts& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts) parts.push_back(fmt::format("{} {}", name, count));
  if (parts.empty()) return "0";
  return fmt::format("{} ({})", SumCounts(counts), fmt::join(parts, ", "));
}

void PrintReport(const Report& report, bool is_json) {
  for (const std::string& violation : report.violations) PrintMessage("violation: " + violation);
  if (is_json) {
    PrintJson({{"operation_count", SumCounts(report.call_counts)},
               {"error_count", SumCounts(report.error_counts)},
               {"fault_count", SumCounts(report.fault_counts)},
               {"violation_count", report.violation_count},
               {"written_bytes", report.written_byte_count},
               {"checked_bytes", report.checked_byte_count},
               {"peak_server_memory_bytes", report.peak_server_memory},
               {"operations", report.call_counts},
               {"errors", report.error_counts},
               {"faults", report.fault_counts},
               {"violations", report.violations}});
    return;
  }
  fmt::print("operations: {}\nerrors:     {}\nfaults:     {}\n", FormatCounts(report.call_counts),
             FormatCounts(report.error_counts), FormatCounts(report.fault_counts));
  fmt::print("written:    {}\nchecked:    {}\nviolations: {}\n",
             FormatSize(report.written_byte_count), FormatSize(report.checked_byte_count),
             report.violation_count);
  if (report.peak_server_memory == 0) return;
  fmt::print("peak server memory: {}\n", FormatSize(report.peak_server_memory));
}

class CheckCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    AddClientConfigOption(options, options_.config_path);
    options.AddPathList(
        "mounts", options_.mount_paths,
        "Make POSIX calls on these mounts of one cluster, instead of library calls");
    options.AddString("directory", options_.directory,
                      "New directory in the cluster for the files; default: /check-RANDOM");
    options.AddDuration("duration", options_.duration, "Time during which random calls are made");
    options.AddInteger("processes", options_.process_count, "Worker processes", 1, 1000);
    options.AddInteger("threads", options_.workers_per_process, "Concurrent calls of each process",
                       1, kMaxThreadCount);
    options.AddChoice(
        "call-mix", options_.call_mix,
        {{"data", kDataCallMix}, {"sizes", kSizeCallMix}, {"sequential", kSequentialCallMix}},
        "Mostly reads and writes, truncates that race short writes, or small "
        "sequential reads");
    options.AddInteger("shared-files", options_.shared_file_count, "Files that all workers use", 1,
                       1000);
    options.AddSize("file-size", options_.file_size, "Size of the dense part of each file",
                    64 * kKiB, 1024 * kMiB);
    options.AddInteger("seed", options_.seed, "Seed of the calls and faults");
    options.AddDuration("call-interval", options_.call_interval,
                        "Delay between a worker's calls, to limit the load");
    options.AddDuration("timeout", options_.call_timeout, "Timeout of most library calls", 1ms);
    options.AddDuration("recovery-timeout", options_.recovery_timeout,
                        "Timeout of the first and last calls, which must succeed", 1ms);
    options.AddPath("history", history_path_, "New file that gets one line for each call");
    options.AddFlag("keep", options_.keeps_files, "Keep the files, with their expected contents");
    options.AddFlag("verify", only_verifies_, "Only read the --directory that --keep left");
    AddJsonOption(options, is_json_);
    DefineFaultOptions(options);
  }

  Status Run(const OptionSet& options) override {
    SF_RETURN_IF_ERROR(CheckMode(options));
    SF_RETURN_IF_ERROR(ResolveOptions());
    if (!history_path_.empty()) SF_RETURN_IF_ERROR(recorder_.OpenHistory(history_path_));
    // timeout(1) sends its signal twice, and an exit would leave the new cluster running.
    if (!only_verifies_) CatchTerminationSignals(/*exits_on_repeat=*/options_.cluster_path.empty());
    Status status = only_verifies_ ? VerifyKeptFiles(options_, recorder_)
                                   : RunCheck(options_, recorder_, IsTerminationRequested);
    const Report report = recorder_.GetReport();
    if (status.ok() || !report.call_counts.empty()) PrintReport(report, is_json_);
    if (!status.ok() || report.violation_count == 0) return status;
    return MakeError(EIO, "violation_count={}; the files remain in {}", report.violation_count,
                     options_.cluster_path.empty() ? options_.directory : options_.cluster_path);
  }

 private:
  void DefineFaultOptions(OptionSet& options) {
    options.AddPath("new-cluster", options_.cluster_path,
                    "Create a cluster in this new local directory, and inject faults into it. "
                    "The options below need this one");
    const std::size_t first_index = options.entries().size();
    options.AddStringList("faults", options_.fault_names, "The kinds of fault (default: all)");
    options.AddDuration("fault-interval", options_.fault_interval,
                        "Mean time between faults of each group");
    options.AddInteger("mount-count", options_.mount_count, "Make POSIX calls on this many mounts",
                       0, 16);
    options.AddSize("max-server-memory", options_.max_server_memory,
                    "A server with more resident memory is a violation");
    options.AddInteger("servers", options_.layout.server_count, "Storage servers (default: 6)", 3,
                       64);
    options.AddInteger("failure-domains", options_.layout.domain_count,
                       "Put server i in domain i mod N (default: one for each)", 3, 64);
    options_.layout.settings.DefineOptions(options);
    for (std::size_t index = first_index; index < options.entries().size(); ++index) {
      fault_options_.push_back(&options.entries()[index]);
    }
  }

  Status CheckMode(const OptionSet& options) const {
    if (options_.cluster_path.empty()) {
      const auto option = std::ranges::find_if(fault_options_, &Option::is_assigned);
      if (option == fault_options_.end()) return {};
      return MakeError(EINVAL, "--{} needs --new-cluster", (*option)->name);
    }
    for (const char* name : {"config", "mounts", "verify"}) {
      if (!options.IsAssigned(name)) continue;
      return MakeError(EINVAL, "--{} contradicts --new-cluster", name);
    }
    return {};
  }

  Status ResolveOptions() {
    if (only_verifies_ && options_.directory.empty()) return {EINVAL, "--verify needs --directory"};
    if (options_.directory.empty()) {
      options_.directory = fmt::format("/check-{:08x}", std::random_device{}());
    }
    if (options_.directory.starts_with("sf:")) options_.directory.erase(0, 3);
    if (!options_.directory.starts_with('/')) options_.directory.insert(0, 1, '/');
    options_.executable = std::filesystem::read_symlink("/proc/self/exe");
    if (!options_.cluster_path.empty()) return {};
    if (options_.uses_mounts() && !options_.keeps_files && !only_verifies_) return {};
    SF_ASSIGN_OR_RETURN(options_.config_path, FindClientConfig(options_.config_path));
    return LoadClientConfig(options_.config_path).status();
  }

  CheckOptions options_;
  std::vector<const Option*> fault_options_;
  std::string history_path_;
  bool only_verifies_ = false;
  bool is_json_ = false;
  Recorder recorder_;
};

class WorkerCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    AddClientConfigOption(options, config_path_);
    options.AddPath("mount", mount_path_, "Make POSIX calls on this mount");
    options.AddInteger("threads", thread_count_, "Concurrent calls", 1, kMaxThreadCount);
    options.AddDuration("timeout", timeout_, "Timeout of namespace calls", 1ms);
  }

  Status Run(const OptionSet& /*options*/) override {
    // The terminal sends SIGINT to the whole process group. The parent ends the check.
    std::signal(SIGINT, SIG_IGN);
    std::signal(SIGTERM, SIG_IGN);
    return ServeCalls(*(mount_path_.empty() ? CreateLibraryExecutor(config_path_, timeout_)
                                            : CreatePosixExecutor(mount_path_)),
                      thread_count_);
  }

 private:
  std::string config_path_;
  std::string mount_path_;
  std::uint32_t thread_count_ = 1;
  Duration timeout_ = 1min;
};

const CommandRegistration<CheckCommand> kRegistration({
    .name = "check",
    .summary = "Check every byte and size of a random workload against the guarantees",
    .details = "Worker processes make random calls on new files, and each result is compared with "
               "the calls that preceded or overlapped it. Timeouts are allowed until --duration "
               "has passed; then all files are read, and every call must succeed. The first "
               "violation ends the random calls, and the exit status is 1.",
    .examples = {"stripeflow check --duration 5min --json",
                 "stripeflow check --new-cluster /tmp/faults --duration 30min",
                 "stripeflow check --mounts /mnt/first,/mnt/second",
                 "stripeflow check --directory /host7 --keep",
                 "stripeflow check --directory /host7 --verify"},
});

const CommandRegistration<WorkerCommand> kWorkerRegistration({
    .name = "check worker",
    .summary = "Run one worker process of \"check\", which starts it",
    .examples = {"stripeflow check worker --config client.toml"},
});

}  // namespace
}  // namespace stripeflow::check
