#include <atomic>
#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "cli/signals.h"
#include "cluster/daemon.h"
#include "cluster/drain.h"
#include "cluster/evacuation.h"
#include "cluster/file_mover.h"
#include "cluster/migration_recovery.h"
#include "cluster/rebalance.h"
#include "cluster/unknown_files.h"

namespace stripeflow {
namespace {

// A further pass picks up the files that were locked, renamed or truncated during the previous one.
constexpr int kMaxPassCount = 5;
constexpr std::size_t kMaxPrintedFileCount = 10;

class DrainCommand final : public MonitorCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddInteger("id", server_id_, "Server id", 0, kNoServer - 1).Require();
    options.AddFlag("migrate", migrates_, "Move the server's data to the other servers now");
    options.AddFlag("keep", keeps_server_, "Do not remove the server, even if no file uses it");
    options.AddFlag("cancel", cancels_, "End the drain, and let new files use the server again");
    MonitorCommand::DefineOptions(options);
  }

 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    if (migrates_ && cancels_) return MakeError(EINVAL, "--migrate contradicts --cancel");
    SF_RETURN_IF_ERROR(SetDraining(monitor, server_id_, !cancels_, kMetaTimeout));
    if (cancels_) {
      SF_RETURN_IF_ERROR(AbortEarlierMigrations(monitor));
      SF_RETURN_IF_ERROR(
          WaitForSnapshots(monitor, /*awaits_down_servers=*/true)
              .WithContext("the drain is cancelled, but a restore of etcd could undo that"));
      PrintResult("active", "New files use it again.");
      return {};
    }
    // A lost server must remain removable, so only a cancellation waits for one.
    SF_RETURN_IF_ERROR(WaitForSnapshots(monitor));
    if (migrates_) SF_RETURN_IF_ERROR(AbortEarlierMigrations(monitor));
    SF_ASSIGN_OR_RETURN(files_, ListFilesOfServer(monitor, server_id_));
    if (migrates_) {
      SF_RETURN_IF_ERROR(MigrateFiles(monitor));
      if (files_.empty()) SF_RETURN_IF_ERROR(MoveShard(monitor));
    }
    if (files_.empty() && !keeps_server_) {
      SF_RETURN_IF_ERROR(RemoveServer(monitor));
    } else {
      PrintResult("draining", fmt::format("Files that need its disk: {}", files_.size()));
    }
    if (!migrates_) return {};
    if (files_.empty()) return WidenFiles(monitor);
    return MakeError(EBUSY, "{} files are locked, keep changing, or are unlinked but still open",
                     files_.size());
  }

  static Status AbortEarlierMigrations(ClusterMonitor& monitor) {
    SF_ASSIGN_OR_RETURN(const MigrationSurvey survey, SurveyMigrations(monitor));
    if (!survey.error.ok()) {
      PrintMessage("warning: cannot check for sealed files: " + survey.error.message());
    }
    return AbortMigrations(monitor, survey);
  }

  Status CheckNotCancelled(ClusterMonitor& monitor) const {
    SF_ASSIGN_OR_RETURN(const ClusterView view,
                        monitor.CallMeta(GetClusterViewRequest(), kMetaTimeout));
    const ServerInfo* server = view.FindServer(server_id_);
    return server == nullptr || server->is_draining ? Status() : MakeCancellationError(server_id_);
  }

  // Leaves in `files_` those that a move of the shard cannot take off the server.
  Status ListFilesToCopy(ClusterMonitor& monitor) {
    SF_ASSIGN_OR_RETURN(const ClusterView view,
                        monitor.CallMeta(GetClusterViewRequest(), kMetaTimeout));
    SF_ASSIGN_OR_RETURN(files_, ListFilesOfServer(monitor, server_id_));
    const auto is_movable = [&](const ListedFile& file) {
      return CanEvacuate(view, file.layout, server_id_);
    };
    const auto movable =
        std::stable_partition(files_.begin(), files_.end(), std::not_fn(is_movable));
    movable_files_.assign(std::move_iterator(movable), std::move_iterator(files_.end()));
    files_.erase(movable, files_.end());
    return {};
  }

  Status MoveShard(ClusterMonitor& monitor) const {
    if (movable_files_.empty()) return {};
    SF_RETURN_IF_ERROR(CheckNoRetainedFiles(monitor));
    ProgressBar progress("migrate");
    return EvacuateServer(monitor, server_id_, movable_files_, [&](const RebuildStatus& rebuild) {
      progress.Update(rebuild.rebuilt_bytes, rebuild.rebuilt_bytes + rebuild.remaining_bytes);
      if (!IsTerminationRequested()) return Status();
      return MakeError(EINTR,
                       "interrupted by a signal; a move that has begun continues until --cancel");
    });
  }

  Status MigrateFiles(ClusterMonitor& monitor) {
    SF_RETURN_IF_ERROR(ListFilesToCopy(monitor));
    SF_ASSIGN_OR_RETURN(const auto cluster,
                        ConnectClusterFileSystem({.config_path = config_path()}));
    ProgressBar progress("migrate");
    std::uint64_t earlier_size = 0;
    std::atomic<std::uint64_t> file_size = 0;
    const auto show_progress = [&](std::uint64_t copied_size) {
      file_size = copied_size;
      progress.Update(earlier_size + copied_size, 0);
      return IsTerminationRequested() ? MakeError(EINTR, "interrupted by a signal") : Status();
    };
    CatchTerminationSignalsWithTimeout();
    for (int pass = 0; pass < kMaxPassCount && !files_.empty(); ++pass) {
      for (const ListedFile& file : files_) {
        SF_RETURN_IF_ERROR(show_progress(0));
        if (file.path.empty()) continue;
        SF_RETURN_IF_ERROR(CheckNotCancelled(monitor));
        Status status = MigrateFile(monitor, *cluster, server_id_, file, show_progress);
        if (!status.ok() && status.code() != EAGAIN) return status;
        earlier_size += file_size.exchange(0);
      }
      SF_RETURN_IF_ERROR(ListFilesToCopy(monitor));
    }
    return {};
  }

  // A file that has lost a domain with the shard may not accept writes after one more loss.
  Status WidenFiles(ClusterMonitor& monitor) const {
    SF_ASSIGN_OR_RETURN(const ClusterView view,
                        monitor.CallMeta(GetClusterViewRequest(), kMetaTimeout));
    const auto is_narrow = [&](const ListedFile& file) {
      return NeedsMoreDomains(view, file.layout);
    };
    if (std::ranges::none_of(movable_files_, is_narrow)) return {};
    ProgressBar progress("widen");
    RebalanceOptions options{.config_path = config_path(), .tolerance_percent = 100};
    options.on_progress = [&](std::uint64_t copied_size, std::uint64_t /*total_size*/) {
      progress.Update(copied_size, 0);
      return IsTerminationRequested() ? MakeError(EINTR, "interrupted by a signal") : Status();
    };
    RebalanceReport report;
    return Rebalance(monitor, options, report)
        .WithContext(
            "the server is drained, but files have too few failure domains until "
            "\"stripeflow rebalance\" succeeds");
  }

  Status RemoveServer(ClusterMonitor& monitor) {
    SF_RETURN_IF_ERROR(CheckNoRetainedFiles(monitor));
    SF_RETURN_IF_ERROR(monitor.CallMeta(RemoveServerRequest{server_id_}, kMetaTimeout));
    const auto directory = ClusterDirectory::FromClientConfig(config_path());
    if (directory.CheckLocalCluster().ok()) {
      // "cluster up" must not start it again, and "cluster down" will no longer know it.
      const Daemon server(directory, {Role::kServer, server_id_});
      SF_RETURN_IF_ERROR(StopDaemons({server}, Duration::zero()));
      SF_RETURN_IF_ERROR(directory.MarkServerRemoved(server_id_));
    }
    SF_RETURN_IF_ERROR(WaitForSnapshots(monitor));
    PrintResult("removed", "Its process exits, and its data directory can be deleted.");
    return {};
  }

  void PrintResult(const char* state, const std::string& advice) const {
    std::vector<std::string> paths;
    paths.reserve(files_.size());
    for (const ListedFile& file : files_) {
      paths.push_back(file.path.empty() ? fmt::format("(unlinked, id {})", file.id) : file.path);
    }
    if (is_json()) return PrintJson({{"id", server_id_}, {"state", state}, {"files", paths}});
    fmt::print("Server {} is {}. {}\n", server_id_, state, advice);
    paths.resize(std::min(paths.size(), kMaxPrintedFileCount));
    for (const std::string& path : paths) fmt::print("  {}\n", EscapeControlCharacters(path));
  }

  ServerId server_id_ = 0;
  bool migrates_ = false;
  bool keeps_server_ = false;
  bool cancels_ = false;
  std::vector<ListedFile> movable_files_;
  std::vector<ListedFile> files_;
};

const CommandRegistration<DrainCommand> kRegistration({
    .name = "server drain",
    .summary = "Move new and existing files off a storage server, and remove it",
    .details =
        "New files leave the server out at once. The server is removed if no file uses it; "
        "otherwise repeat the command later. With --migrate its data is rebuilt on the other "
        "servers, while files stay open and writable. Without parity, and for a file that would "
        "keep fewer than two disks, a copy replaces the file instead: a program that has it open "
        "gets an error and must open it again, and a locked file is not copied.",
    .examples = {"stripeflow server drain --id 3", "stripeflow server drain --id 3 --migrate"},
});

}  // namespace
}  // namespace stripeflow
