#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cluster/rebalance.h"
#include "config/units.h"

namespace stripeflow {
namespace {

class RebalanceCommand final : public MonitorCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddInteger("tolerance", options_.tolerance_percent,
                       "Percentage points by which a server may differ from the mean fullness", 1,
                       100);
    options.AddInteger("jobs", options_.job_count, "Files to move at once", 1, 64);
    options.AddDuration("mount-timeout", options_.mount_timeout,
                        "How long to wait for every mount to name its open files", 10s);
    options.AddFlag("forget-silent-mounts", options_.forgets_silent_mounts,
                    "Assume that the mounts which do not answer in that time have exited");
    options.AddFlag("cancel", cancels_,
                    "End a running rebalance, and remove its unfinished copies");
    MonitorCommand::DefineOptions(options);
  }

 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    if (cancels_) {
      SF_RETURN_IF_ERROR(CancelRebalance(monitor));
      if (is_json()) PrintJson({{"is_cancelled", true}});
      if (!is_json()) fmt::print("No rebalance is running any more.\n");
      return {};
    }
    RebalanceReport report;
    Status status = RunWithProgress(monitor, report);
    PrintReport(report, /*is_balanced=*/status.ok());
    return status;
  }

  Status RunWithProgress(ClusterMonitor& monitor, RebalanceReport& report) const {
    ProgressBar progress("rebalance");
    RebalanceOptions options = options_;
    options.config_path = config_path();
    options.on_progress = [&](std::uint64_t copied_size, std::uint64_t total_size) {
      progress.Update(copied_size, total_size);
      if (!IsTerminationRequested()) return Status();
      return MakeError(EINTR, "interrupted by a signal; repeat the command to resume");
    };
    options.on_cancellation = StartExitTimer;
    CatchTerminationSignalsWithTimeout();
    return Rebalance(monitor, options, report);
  }

  void PrintReport(const RebalanceReport& report, bool is_balanced) const {
    if (is_json()) {
      return PrintJson({{"is_balanced", is_balanced},
                        {"moved_file_count", report.moved_file_count},
                        {"copied_bytes", report.copied_size},
                        {"mean_fullness_percent", 100 * report.mean_fullness},
                        {"max_deviation_percent", 100 * report.max_deviation},
                        {"narrow_file_count", report.narrow_file_count},
                        {"used_file_count", report.used_file_count},
                        {"used_files", report.used_paths}});
    }
    fmt::print("Moved files: {} ({} copied)\n", report.moved_file_count,
               FormatSize(report.copied_size));
    fmt::print("Mean fullness: {:.1f}%, and every server within {:.1f} points of it\n",
               100 * report.mean_fullness, 100 * report.max_deviation);
    if (is_balanced) return;
    fmt::print("Files with too few failure domains: {}\n", report.narrow_file_count);
    fmt::print("Files in use: {}\n", report.used_file_count);
    for (const std::string& path : report.used_paths)
      fmt::print("  {}\n", EscapeControlCharacters(path));
  }

  RebalanceOptions options_;
  bool cancels_ = false;
};

const CommandRegistration<RebalanceCommand> kRegistration({
    .name = "rebalance",
    .summary = "Move files until the storage servers are evenly full",
    .details =
        "Run it after adding servers. It replaces files by copies on emptier servers while jobs "
        "keep running, and also widens the files that have too few failure domains. It skips the "
        "files that are open on a mount or are being written, and fails if the rest is not enough. "
        "A moved file keeps its names, contents, owner, mode and modification time, and gets a new "
        "inode number. A signal or --cancel ends it, and repeating the command resumes it.",
    .examples = {"stripeflow rebalance", "stripeflow rebalance --tolerance 2 --jobs 1",
                 "stripeflow rebalance --cancel"},
});

}  // namespace
}  // namespace stripeflow
