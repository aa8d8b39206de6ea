#include "cluster/rebalance.h"

#include <atomic>
#include <future>
#include <thread>

#include "cluster/claim_publisher.h"
#include "cluster/drain.h"
#include "cluster/file_mover.h"
#include "cluster/migration_recovery.h"
#include "cluster/migration_steps.h"
#include "protocol/file_list_cursor.h"
#include "tools/parallel.h"

namespace stripeflow {
namespace {

// The moves aim at this fraction of the tolerance, because their sizes are estimates.
constexpr double kTargetFraction = 0.8;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kSnapshotTimeout = 3s;
constexpr Duration kHealthTimeout = 2min;
// Further passes pick up the files that were in use.
constexpr int kMaxIdlePassCount = 3;
constexpr int kMaxPassCount = 20;
constexpr std::size_t kMaxReportedCount = 10;

Status MakeSilentMountError(const std::vector<MountProcess>& mounts) {
  std::string names;
  for (const MountProcess& mount :
       std::span(mounts).first(std::min(mounts.size(), kMaxReportedCount))) {
    names += fmt::format("; host={:?} pid={}", mount.process.host, mount.process.pid);
  }
  return MakeError(EHOSTDOWN,
                   "mount_count={} may have files open, and did not answer{}. If these mounts are "
                   "gone, repeat the command with --forget-silent-mounts",
                   mounts.size(), names);
}

Status CheckServersHealthy(const ClusterSnapshot& snapshot) {
  SF_RETURN_IF_ERROR(snapshot.metadata_status);
  for (const ServerSnapshot& server : snapshot.servers) {
    const bool is_rebuilt = server.info.IsActing() && server.info.shard.is_rebuilt;
    if (!is_rebuilt && server.GetState() != "healthy") return MakeUnhealthyServerError(server);
  }
  return {};
}

class Rebalancer {
 public:
  Rebalancer(ClusterMonitor& monitor, FileSystem& cluster, const RebalanceOptions& options,
             RebalanceReport& report)
      : monitor_(monitor),
        options_(options),
        report_(report),
        tolerance_(options.tolerance_percent / 100.0),
        claims_(monitor),
        mover_(cluster, kTargetFraction * tolerance_) {}

  Status Run() {
    SF_RETURN_IF_ERROR(claims_.PublishClaim({}));
    for (int pass_count = 0, idle_count = 0;; ++pass_count) {
      SF_ASSIGN_OR_RETURN(const ClusterSnapshot snapshot, WaitUntilHealthy());
      SF_ASSIGN_OR_RETURN(const MigrationSurvey survey, SurveyMigrations(monitor_));
      SF_RETURN_IF_ERROR(AbortMigrations(monitor_, survey));
      SF_RETURN_IF_ERROR(MeasureCluster(snapshot));
      if (report_.max_deviation <= tolerance_ && report_.narrow_file_count == 0) return {};
      if (idle_count == kMaxIdlePassCount || pass_count == kMaxPassCount) return DescribeFailure();
      const std::uint64_t moved_file_count = report_.moved_file_count;
      SF_RETURN_IF_ERROR(RunPass());
      idle_count = report_.moved_file_count == moved_file_count ? idle_count + 1 : 0;
      for (Duration time{}; time < kFreeingDelay; time += kPollInterval)
        SF_RETURN_IF_ERROR(Pause());
    }
  }

 private:
  Status ReportProgress() {
    report_.copied_size = mover_.GetCopiedSize();
    const auto copied_size = static_cast<double>(report_.copied_size);
    const double progress = 1 - mover_.GetImbalance() / std::max(initial_imbalance_, 1.0);
    const bool is_known = initial_imbalance_ > 0 && progress > 0;
    return options_.on_progress(report_.copied_size,
                                is_known ? static_cast<std::uint64_t>(copied_size / progress) : 0);
  }

  Status Pause() {
    std::this_thread::sleep_for(kPollInterval);
    return ReportProgress();
  }

  // Repairs come first, and a copy's layout would lack the absent servers.
  Result<ClusterSnapshot> WaitUntilHealthy() {
    for (const TimePoint deadline = monitor_.loop().Now() + kHealthTimeout;;) {
      SF_RETURN_IF_ERROR(claims_.FetchClaim());
      ClusterSnapshot snapshot = monitor_.TakeSnapshot(kSnapshotTimeout);
      const Status health = CheckServersHealthy(snapshot);
      if (health.ok()) return snapshot;
      if (monitor_.loop().Now() >= deadline) return health;
      SF_RETURN_IF_ERROR(Pause());
    }
  }

  // Files that are created meanwhile, such as the copies, are left out.
  Status VisitFiles(const std::function<Status(ListedFile&)>& visit) {
    std::optional<FileId> id_limit;
    for (FileListCursor cursor({.includes_paths = true}); cursor.has_more();) {
      SF_ASSIGN_OR_RETURN(FilePage page,
                          monitor_.CallMeta(cursor.request(), kMigrationCallTimeout));
      id_limit = id_limit.value_or(page.id_limit);
      for (ListedFile& file : page.files) {
        if (file.id >= *id_limit) return {};
        SF_RETURN_IF_ERROR(visit(file));
      }
      SF_RETURN_IF_ERROR(ReportProgress());
      cursor.AdvancePast(page);
    }
    return {};
  }

  Status MeasureCluster(const ClusterSnapshot& snapshot) {
    mover_.ResetBalance(snapshot);
    initial_imbalance_ = std::max(initial_imbalance_, mover_.GetImbalance());
    const SpaceBalance balance = MeasureBalance(snapshot);
    report_.mean_fullness = balance.GetMeanFullness();
    report_.max_deviation = balance.GetMaxDeviation();
    report_.narrow_file_count = 0;
    return VisitFiles([&](const ListedFile& file) {
      report_.narrow_file_count +=
          !IsTransient(file) && NeedsMoreDomains(snapshot.view, file.layout);
      return Status();
    });
  }

  Status RunPass() {
    report_.used_file_count = 0;
    report_.used_paths.clear();
    move_error_ = {};
    std::vector<ListedFile> batch;
    SF_RETURN_IF_ERROR(VisitFiles([&](ListedFile& file) {
      if (mover_.IsCandidate(file)) batch.push_back(std::move(file));
      return batch.size() == kMaxClaimedFileCount ? MoveBatch(std::exchange(batch, {})) : Status();
    }));
    return batch.empty() ? Status() : MoveBatch(batch);
  }

  Status WaitForMounts() {
    for (const TimePoint deadline = monitor_.loop().Now() + options_.mount_timeout;;) {
      SF_ASSIGN_OR_RETURN(const std::vector<MountProcess> mounts, claims_.ListSilentMounts());
      if (mounts.empty()) return {};
      if (monitor_.loop().Now() >= deadline) {
        if (!options_.forgets_silent_mounts) return MakeSilentMountError(mounts);
        for (const MountProcess& mount : mounts)
          SF_RETURN_IF_ERROR(monitor_.CallMeta(ForgetMountRequest{mount}, kMigrationCallTimeout));
      }
      SF_RETURN_IF_ERROR(Pause());
    }
  }

  Status UpdateMover() {
    SF_ASSIGN_OR_RETURN(FileClaim claim, claims_.FetchClaim());
    mover_.UpdateState(monitor_.TakeSnapshot(kSnapshotTimeout), std::move(claim));
    return ReportProgress();
  }

  Status MoveBatch(const std::vector<ListedFile>& files) {
    std::vector<FileId> ids(files.size());
    std::ranges::transform(files, ids.begin(), &ListedFile::id);
    std::ranges::sort(ids);
    SF_RETURN_IF_ERROR(claims_.PublishClaim(std::move(ids)));
    SF_RETURN_IF_ERROR(WaitForMounts());
    SF_RETURN_IF_ERROR(UpdateMover());

    std::vector<Result<MoveOutcome>> outcomes(files.size(), MoveOutcome::kUseless);
    std::atomic<std::size_t> next_index = 0;
    const auto run_worker = [&](std::size_t /*worker_index*/) -> Status {
      SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(options_.config_path));
      for (std::size_t index = next_index++; index < files.size(); index = next_index++)
        outcomes[index] = mover_.MoveFile(*monitor, files[index]);
      return {};
    };
    const std::size_t worker_count = std::min(options_.job_count, files.size());
    std::future<Status> workers = std::async(
        std::launch::async, [&] { return RunInParallel(worker_count, worker_count, run_worker); });
    Status status;
    while (status.ok() && workers.wait_for(2 * kPollInterval) == std::future_status::timeout)
      status = UpdateMover();
    if (!status.ok()) {
      next_index = files.size();
      mover_.CancelMoves();
      options_.on_cancellation();
    }
    SF_RETURN_IF_ERROR(workers.get());
    for (std::size_t index = 0; index < files.size(); ++index)
      RecordOutcome(files[index], outcomes[index]);
    return status.ok() ? ReportProgress() : status;
  }

  void RecordOutcome(const ListedFile& file, const Result<MoveOutcome>& outcome) {
    if (!outcome.ok()) {
      move_error_ = outcome.status();
    } else if (*outcome == MoveOutcome::kMoved) {
      ++report_.moved_file_count;
    } else if (*outcome == MoveOutcome::kInUse && ++report_.used_file_count <= kMaxReportedCount) {
      report_.used_paths.push_back(file.path);
    }
  }

  Status DescribeFailure() const {
    if (!move_error_.ok()) return move_error_;
    if (report_.used_file_count != 0) {
      return MakeError(EBUSY, "file_count={} are in use; repeat the command later",
                       report_.used_file_count);
    }
    return MakeError(ENOSPC, "no further copy of a file both fits and improves the cluster");
  }

  ClusterMonitor& monitor_;
  const RebalanceOptions& options_;
  RebalanceReport& report_;
  const double tolerance_;
  ClaimPublisher claims_;
  FileMover mover_;
  double initial_imbalance_ = 0;
  Status move_error_;  // The last one of the pass.
};

}  // namespace

Status Rebalance(ClusterMonitor& monitor, const RebalanceOptions& options,
                 RebalanceReport& report) {
  SF_ASSIGN_OR_RETURN(const auto cluster,
                      ConnectClusterFileSystem({.config_path = options.config_path}));
  return Rebalancer(monitor, *cluster, options, report).Run();
}

Status CancelRebalance(ClusterMonitor& monitor) {
  SF_RETURN_IF_ERROR(ClaimPublisher(monitor).PublishClaim({}));
  SF_ASSIGN_OR_RETURN(const MigrationSurvey survey, SurveyMigrations(monitor));
  return AbortMigrations(monitor, survey);
}

}  // namespace stripeflow
