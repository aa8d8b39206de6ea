#include "fuse/operations/job_operations.h"

#include <spdlog/spdlog.h>

#include "base/run_on_executor.h"
#include "fuse/callers/caller.h"
#include "fuse/connection/hidden_directory.h"
#include "fuse/mount.h"
#include "mount_protocol/system_call.h"

namespace stripeflow::mount {
namespace {

// Returns the jobs that must hear of the failure of `call`, whoever made it.
JobConnections FindOpenerJobs(Shard& shard, const IoCall& call) {
  JobConnections jobs;
  if (call.kind == IoCallKind::kWriteBack) {
    // The kernel writes the pages of all mappings through any one of their descriptions.
    for (const auto& [id, handle] : shard.files().handles()) {
      if (handle.node->id != call.file || !handle.can_write()) continue;
      jobs.insert(handle.job.connections.begin(), handle.job.connections.end());
    }
  } else if (call.handle_id != 0) {
    const JobSettings& opener = shard.files().GetHandle(call.handle_id).job;
    if (!opener.is_ambiguous) jobs = opener.connections;
  }
  return jobs;
}

// `df` and `ls -l` query every mount point, which is no use of the mount beyond that call.
bool IsMountPointQuery(const Request& request) {
  const std::optional<IoCall>& call = request.io_call();
  return call && call->file == kRootDirectoryId && std::string_view(call->name) == "stat";
}

UsageKind GetUsageKind(const Request& request) {
  const std::string_view name = request.io_call() ? request.io_call()->name : "";
  if (name == "write") return UsageKind::kWrite;
  return name == "read" || name == "copy" ? UsageKind::kRead : UsageKind::kOther;
}

Task<std::optional<CallArguments>> FetchCallArguments(Shard& shard, fuse_ctx caller, IoCall call) {
  const auto read = [caller, call, &buffers = shard.mount().shared_buffers()] {
    return ReadCallArguments(caller, call, buffers);
  };
  return RunOnExecutor(shard.loop(), shard.job_executor(), read);
}

}  // namespace

Task<Result<JobSettings>> FindCallerJobs(Shard& shard, const Request& request) {
  if (IsMountThread(request.caller().pid)) co_return JobSettings();
  const JobDependency dependency = IsMountPointQuery(request)
                                       ? JobDependency::kWhileConnectionIsHeld
                                       : JobDependency::kUntilJobEnds;
  const auto find = [&jobs = shard.mount().jobs(), caller = request.caller(), dependency] {
    return jobs.FindJobs(caller, dependency);
  };
  co_return co_await RunOnExecutor(shard.loop(), shard.job_executor(), find);
}

bool MayStartJob(Shard& shard, const Request& request) {
  // Other calls follow an open, or use a descriptor that `run` has inherited.
  const pid_t thread_id = request.caller().pid;
  const std::optional<IoCall>& call = request.io_call();
  if (!call || call->kind != IoCallKind::kMetadata || thread_id == 0) return false;
  JobTable& jobs = shard.mount().jobs();
  return IsMountPointQuery(request) ? !jobs.IsThreadRecorded(thread_id)
                                    : jobs.RecordThread(thread_id);
}

bool MayRepeatInterruptedCall(Shard& shard, const Request& request) {
  InterruptedCalls& calls = shard.mount().jobs().interrupted_calls();
  return request.io_call() && calls.HasEqualRequest(request.caller().pid, *request.io_call());
}

Task<> RecordRepetition(Shard& shard, const Request& request) {
  const std::optional<CallArguments> arguments =
      co_await FetchCallArguments(shard, request.caller(), *request.io_call());
  InterruptedCalls& calls = shard.mount().jobs().interrupted_calls();
  calls.RecordRepetition(request.caller().pid, *request.io_call(), arguments);
}

JobWait::JobWait(Shard& shard, const Request& request)
    : shard_(shard),
      thread_id_(request.io_call() ? request.caller().pid : 0),
      kind_(GetUsageKind(request)),
      start_time_(shard.loop().Now()) {
  shard_.mount().jobs().usage().BeginWait(thread_id_, kind_);
}

JobWait::~JobWait() {
  shard_.mount().jobs().usage().EndWait(thread_id_, kind_, shard_.loop().Now() - start_time_);
}

bool IsJobFailure(const Request& request, const Status& status) {
  if (status.ok() || !request.io_call()) return false;
  const int error = ToErrno(status);
  const IoCallKind kind = request.io_call()->kind;
  if (kind == IoCallKind::kReadAhead) return false;
  if (kind == IoCallKind::kLock) return error == ENOLCK || error == EIO;
  if (kind == IoCallKind::kMetadata) {
    // Other errors, such as EEXIST, are answers that correct programs expect.
    const bool is_fault = error == EIO || error == ENOSPC || error == EDQUOT || error == EINTR;
    if (!is_fault || IsMountThread(request.caller().pid)) return false;
  }
  // The kernel repeats a call with a path.
  if (error == ESTALE) return request.io_call()->handle_id != 0;
  if (error == EINTR && !request.io_call()->has_dropped_writes) {
    // A killed process gets no result that it could ignore.
    if (request.process() && request.process()->has_ended()) return false;
    const std::optional<SignalSet> pending = ReadPendingSignals(request.caller().pid);
    return !pending || !pending->Contains(SIGKILL);
  }
  return error != EOPNOTSUPP && error != EACCES && error != EPERM && error != ENOENT;
}

Task<Status> ReportJobFailure(Shard& shard, Request& request, Status status) {
  const IoCall call = request.TakeIoCall();
  request.SetInterruptPolicy(InterruptPolicy::kNever);
  const std::shared_ptr<FileNode> node = shard.files().Find(call.file);
  status = status.WithContext(fmt::format("{} of {} (file={}) by pid={}", call.name,
                                          node ? node->name : "a file", call.file,
                                          request.caller().pid));
  JobFailure failure{.opener_jobs = FindOpenerJobs(shard, call), .description = status.message()};
  if (call.kind != IoCallKind::kWriteBack) failure.caller = request.caller();
  if (call.kind != IoCallKind::kClose && call.handle_id != 0) {
    failure.open_file = {shard.mount().connection().device, call.file};
  }
  if (status.code() == EINTR && IsRepeatable(call)) {
    failure.interrupted_call = call;
    failure.arguments = co_await FetchCallArguments(shard, request.caller(), call);
  }
  const auto report = [&jobs = shard.mount().jobs(), failure] {
    return jobs.ReportFailure(failure);
  };
  const Status report_status = co_await RunOnExecutor(shard.loop(), shard.job_executor(), report);
  if (!report_status.ok()) spdlog::error("{:?}: {}", status.message(), report_status.message());
  co_return status;
}

void ReportStopToJobs(Shard& shard) {
  for (const auto& [id, handle] : shard.files().handles()) {
    const std::string text = fmt::format("the mount on {} stopped while {} was open",
                                         shard.options().mount_point, handle.node->name);
    for (const auto& job : handle.job.connections) {
      job->Send(JobMessage::Create(JobMessageType::kFailure, text));
    }
  }
}

void ReportCancelledRequest(Shard& shard, const Request& request) {
  if (!request.is_pending() || !request.io_call() || IsMountThread(request.caller().pid)) return;
  // This connects to a job whose first call this is.
  std::ignore = shard.mount().jobs().FindJobs(request.caller());
  // After an abort of the connection the caller may have exited, so its job is unknown.
  shard.mount().jobs().ReportStop();
}

}  // namespace stripeflow::mount
