#include "fuse/shard.h"

#include <spdlog/spdlog.h>

#include "base/scope_exit.h"
#include "base/task_group.h"
#include "fuse/connection/handshake.h"
#include "fuse/connection/poll_time.h"
#include "fuse/jobs/load_reporter.h"
#include "fuse/mount.h"
#include "fuse/operations/claim_operations.h"
#include "fuse/operations/job_operations.h"
#include "fuse/operations/orphan_operations.h"
#include "fuse/operations/page_operations.h"
#include "mount_protocol/system_call.h"
#include "net/tcp_network.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kMaintenanceInterval = 10s;
// A thread may wait for a page that waits for a server, so each file has its own limit instead.
constexpr std::size_t kMaxExecutorThreadCount = SIZE_MAX;
// The shards share the first. Each also has more than one file can take.
constexpr std::size_t kSharedWriteBackThreadCount = 1024;
constexpr std::size_t kOwnWriteBackThreadCount = 129;
constexpr Duration kShutdownTimeout = 10s;
constexpr Duration kFailureMarkerTimeout = 2s;
constexpr Duration kCloseSessionTimeout = 2s;

}  // namespace

Shard::Shard(Mount& mount, const MountOptions& options, std::unique_ptr<EpollLoop> loop)
    : mount_(mount),
      options_(options),
      loop_(std::move(loop)),
      network_(CreateTcpNetwork(*loop_)),
      // After an abort every call has returned an error, so none may use a later version (I6).
      link_(*loop_, *network_, options, mount.hints().leased_names(), mount.write_intents(),
            [&mount] { return !IsAborted(mount.connection().descriptor); }),
      executor_(*loop_, "sf-fuse-inode", kMaxExecutorThreadCount),
      job_executor_(*loop_, "sf-fuse-job", kMaxExecutorThreadCount),
      write_back_executor_(
          *loop_, "sf-fuse-stores",
          kSharedWriteBackThreadCount / options.shard_count + kOwnWriteBackThreadCount),
      files_(link_, {*loop_, executor_, mount.connection()}, options.write_behind_size),
      space_monitor_(link_, *network_, {.secret = options.cluster_key}) {
  // All shards use one service, since a change through a second would revoke its cache lease.
  static const std::uint64_t service_seed = loop_->GenerateRandom();
  link_.meta().SelectService(service_seed);
  loop_->SetSpinner([this](const Function<bool()>& poll) { link_.helpers().SpinIfActive(poll); });
}

void Shard::Start() {
  thread_ = std::jthread([this] {
    ::pthread_setname_np(::pthread_self(), "sf-fuse-shard");
    // Every open needs one, also once the host has reached its thread limit.
    std::ignore = job_executor_.EnsureThread();
    std::ignore = write_back_executor_.EnsureThread();
    periodic_tasks_.Spawn(MonitorOpenFiles());
    periodic_tasks_.Spawn(RunMaintenance());
    if (this == &mount_.GetNamespaceShard()) {
      periodic_tasks_.Spawn(ReportLoadPeriodically(*this));
      periodic_tasks_.Spawn(AnswerClaimsPeriodically(*this));
    }
    loop_->Run();
    const Status status = loop_->RunTask(Shutdown());
    if (!status.ok()) spdlog::warn("cannot close the session: {}", status.message());
  });
}

void Shard::RequestStop() { loop_->Stop(); }

void Shard::Join() {
  if (thread_.joinable()) thread_.join();
}

Promise<Status> Shard::RunDetached(Task<Status> task) {
  Promise<Status> promise(*loop_);
  detached_tasks_.Spawn(std::move(task), [promise](Status status) { promise.Set(status); });
  return promise;
}

void Shard::Serve(Request request, BoundOperation operation) {
  if (is_stopping_) return CancelRequest(request);
  requests_.Spawn(RunRequest(std::move(request), std::move(operation)));
}

void Shard::CancelRequest(Request& request) {
  ReportCancelledRequest(*this, request);
  if (request.is_pending() && request.io_call() && request.io_call()->kind == IoCallKind::kClose)
    cancelled_closes_.push_back(std::move(request));
}

Task<> Shard::RunRequest(Request request, BoundOperation operation) {
  const ScopeExit report_cancellation([&] {
    if (is_stopping_) CancelRequest(request);
  });
  const JobWait job_wait(*this, request);
  // An open repeats this, and fails if it cannot connect.
  Result<JobSettings> jobs = JobSettings();
  if (MayStartJob(*this, request)) jobs = co_await FindCallerJobs(*this, request);
  if (MayRepeatInterruptedCall(*this, request)) co_await RecordRepetition(*this, request);
  // The operation's task is destroyed before the reply, so that it cannot act after it.
  const Status status = co_await WaitUnlessInterrupted(request, operation(request));
  if (!request.is_pending()) co_return;
  if (!status.ok()) co_await ShowFailedWrite(*this, request, status);
  if (IsJobFailure(request, status)) {
    Shard& owner = mount_.GetShard(request.io_call()->file);
    co_return owner.Submit(std::move(request), ReportJobFailure, status);
  }
  const int error = status.ok() ? 0 : ToErrno(status);
  if (error == EIO)
    spdlog::error("request of pid={}: {:?}", request.caller().pid, status.message());
  if (error == ESTALE) {
    mount_.retries().BeginRetry(request.caller().pid, loop_->Now());
    mount_.hints().RuleOutRename(request.caller().pid);
  }
  request.ReplyStatus(error);
}

Task<Status> Shard::WaitUnlessInterrupted(Request& request, Task<Status> task) {
  const TimePoint start_time = loop_->Now();
  RunningTask<Status> running_task(*loop_, std::move(task));
  while (true) {
    const bool is_done = co_await running_task.WaitUntil(GetNextPollTime(start_time, loop_->Now()));
    if (is_done) co_return running_task.TakeResult();
    TimePoint progress_time = std::max(start_time, request.progress_time());
    // Most calls on a file first wait for its buffered writes.
    if (const auto node = request.io_call() ? files_.Find(request.io_call()->file) : nullptr)
      progress_time = std::max(progress_time, node->write_behind.progress_time());
    const Duration wait_time = loop_->Now() - progress_time;
    if (request.ShouldInterrupt(wait_time)) co_return Status(EINTR, "interrupted");
  }
}

Task<> Shard::MonitorOpenFiles() {
  while (true) {
    co_await SleepFor(*loop_, ChangeMonitor::kInterval);
    change_monitor_.PollServers();
  }
}

Task<> Shard::RunMaintenance() {
  while (true) {
    co_await SleepFor(*loop_, AddJitter(*loop_, kMaintenanceInterval));
    // A change stays fenced by the session of a lock that is released while it runs.
    const auto is_being_changed = [](const auto& entry) {
      return entry.second->kernel_size.has_active_write() ||
             entry.second->write_behind.GetEndOffset() != 0;
    };
    if (std::ranges::none_of(files_.open_nodes(), is_being_changed))
      co_await link_.CloseSessionIfIdle();
    if (this == &mount_.GetNamespaceShard())
      std::ignore = co_await DeleteOrphansOfExitedMounts(link_);
  }
}

Task<> Shard::FlushOpenFiles() {
  std::vector<std::shared_ptr<FileNode>> nodes;
  for (const auto& entry : files_.open_nodes()) nodes.push_back(entry.second);
  co_await ForEachConcurrently(nodes.size(), nodes.size(), [&](std::size_t index) {
    return nodes[index]->write_behind.DrainAndRemoveIntent();
  });
}

void Shard::DiscardBufferedWrites() {
  for (const auto& entry : files_.open_nodes())
    entry.second->write_behind.Discard([](const BufferedWriter& /*writer*/) { return true; });
}

Task<Status> Shard::Shutdown() {
  is_stopping_ = true;
  ReportStopToJobs(*this);
  // Such a writer may ignore the errors of its remaining writes and of its close (I33).
  for (const auto& [id, handle] : files_.handles()) {
    if (handle.has_unflushed_writes) handle.node->write_behind.AbandonIntent();
  }
  requests_.CancelAll();
  // The writers can then exit without waiting for their data (I6).
  if (IsAborted(mount_.connection().descriptor)) DiscardBufferedWrites();
  periodic_tasks_.CancelAll();
  change_monitor_.Stop();
  const TimePoint deadline = loop_->Now() + kShutdownTimeout;
  Task<> flush = FlushOpenFiles();
  flush.Start();
  while ((!flush.is_done() || detached_tasks_.size() != 0) && loop_->Now() < deadline) {
    co_await SleepFor(*loop_, 1ms);
  }
  if (!flush.is_done()) {
    spdlog::error("stopping before all open files were flushed");
    DiscardBufferedWrites();
  }
  const TimePoint marker_deadline = loop_->Now() + kFailureMarkerTimeout;
  while (FailureMarker::HasPendingFailures() && loop_->Now() < marker_deadline)
    co_await SleepFor(*loop_, 1ms);
  cancelled_closes_.clear();
  if (this == &mount_.GetNamespaceShard()) {
    co_await mount_.write_intents().Stop(deadline + kFailureMarkerTimeout);
    co_await UnregisterMount(*this);
  }
  co_return co_await link_.session().Close(loop_->Now() + kCloseSessionTimeout);
}

}  // namespace stripeflow::mount
