#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cluster/migration_recovery.h"
#include "cluster/unknown_files.h"
#include "protocol/meta_lock_messages.h"
#include "protocol/meta_restore_messages.h"

namespace stripeflow {
namespace {

class ReclaimCommand final : public MonitorCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddFlag("delete", deletes_, "Delete the data, instead of only counting the files");
    options.AddFlag("recover-copies", recovers_copies_,
                    "Recover the files that a drain has copied since the backup");
    options.AddFlag("silent-mounts", selects_silent_mounts_,
                    "Select the open, unlinked files of mounts that have stopped answering");
    MonitorCommand::DefineOptions(options);
  }

 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    if (selects_silent_mounts_) return ReclaimOrphans(monitor);
    nlohmann::json report = nlohmann::json::object();
    Status status = ReclaimFiles(monitor, report);
    if (is_json() && !report.empty()) PrintJson(report);
    return status;
  }

  Status ReclaimFiles(ClusterMonitor& monitor, nlohmann::json& report) const {
    if (recovers_copies_) {
      SF_RETURN_IF_ERROR(RecoverAndReport(monitor, report));
      if (!deletes_) return {};
    }
    SF_ASSIGN_OR_RETURN(const MigrationSurvey survey, SurveyMigrations(monitor));
    SF_ASSIGN_OR_RETURN(const auto copies, FindDetachedCopies(monitor, survey));
    SF_RETURN_IF_ERROR(survey.error);
    SF_RETURN_IF_ERROR(CheckNoDetachedCopies(copies));
    SF_ASSIGN_OR_RETURN(const ClusterView view,
                        monitor.CallMeta(GetClusterViewRequest(), kMetaTimeout));
    SF_ASSIGN_OR_RETURN(const StoredFiles files, ListUnknownFiles(monitor, view.servers));
    if (deletes_) SF_RETURN_IF_ERROR(DeleteFiles(monitor, view, files));
    report.update({{"unknown_file_count", files.size()}, {"is_deleted", deletes_}});
    if (!is_json()) {
      fmt::print("Files with data but no metadata: {}{}\n", files.size(),
                 deletes_ && !files.empty() ? " (now deleted)" : "");
    }
    return {};
  }

  Status RecoverAndReport(ClusterMonitor& monitor, nlohmann::json& report) const {
    SF_ASSIGN_OR_RETURN(const MigrationSurvey survey, SurveyMigrations(monitor));
    SF_ASSIGN_OR_RETURN(const auto copies, FindDetachedCopies(monitor, survey));
    if (deletes_) {
      SF_RETURN_IF_ERROR(survey.error);
      SF_RETURN_IF_ERROR(monitor.CallMeta(AllowUnlistedCopiesRequest(), kMetaTimeout));
    }
    SF_RETURN_IF_ERROR(RecoverCopies(monitor, copies));
    report["recovered_file_count"] = copies.size();
    if (!is_json()) fmt::print("Recovered files: {}\n", copies.size());
    SF_RETURN_IF_ERROR(survey.error);
    // The servers cannot unseal the files whose copies were unfinished when etcd was lost.
    SF_ASSIGN_OR_RETURN(const MigrationSurvey remaining, SurveyMigrations(monitor));
    SF_RETURN_IF_ERROR(remaining.error);
    return AbortMigrations(monitor, remaining);
  }

  Status ReclaimOrphans(ClusterMonitor& monitor) const {
    if (recovers_copies_) {
      return MakeError(EINVAL, "--recover-copies cannot be combined with --silent-mounts");
    }
    std::vector<SilentSession> sessions;
    for (ListSilentSessionsRequest request;; request.after_id = sessions.back().id) {
      SF_ASSIGN_OR_RETURN(const SilentSessionList page, monitor.CallMeta(request, kMetaTimeout));
      if (page.sessions.empty()) break;
      sessions.insert(sessions.end(), page.sessions.begin(), page.sessions.end());
    }
    nlohmann::json mounts = nlohmann::json::array();
    if (!is_json()) fmt::print("Silent mounts with unlinked files: {}\n", sessions.size());
    for (const auto& [id, owner] : sessions) {
      if (deletes_) SF_RETURN_IF_ERROR(monitor.CallMeta(CloseSessionRequest{id}, kMetaTimeout));
      mounts.push_back({{"host", owner.host}, {"pid", owner.pid}});
      if (!is_json()) {
        fmt::print("  host={:?} pid={}{}\n", owner.host, owner.pid,
                   deletes_ ? " (files now deleted)" : "");
      }
    }
    if (is_json()) PrintJson({{"silent_mounts", mounts}, {"is_deleted", deletes_}});
    return {};
  }

  static Status DeleteFiles(ClusterMonitor& monitor, const ClusterView& view,
                            const StoredFiles& files) {
    for (const auto& entry : files)
      SF_RETURN_IF_ERROR(DeleteUnknownFile(monitor, view, entry.first, kMetaTimeout));
    return monitor.CallMeta(ReleaseRetainedFilesRequest(), kMetaTimeout).status();
  }

  bool deletes_ = false;
  bool recovers_copies_ = false;
  bool selects_silent_mounts_ = false;
};

const CommandRegistration<ReclaimCommand> kRegistration({
    .name = "reclaim",
    .summary = "Free the space of files that an etcd restore has removed",
    .details = "The storage servers keep the data of the files that were created after the backup. "
               "Only a newer backup can make that data reachable again, and not after --delete. A "
               "file that was removed in the last seconds may be counted too.",
    .examples = {"stripeflow reclaim", "stripeflow reclaim --delete"},
});

}  // namespace
}  // namespace stripeflow
