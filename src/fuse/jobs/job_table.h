#pragma once

#include <fuse_lowlevel.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "fuse/jobs/interrupted_calls.h"
#include "fuse/jobs/usage_recorder.h"
#include "mount_protocol/job.h"
#include "mount_protocol/mount_table.h"
#include "mount_protocol/process_tree.h"

namespace stripeflow::mount {

// The mount's connection to a job. Destruction sends kGoodbye. Thread-safe.
class JobConnection {
 public:
  explicit JobConnection(FileDescriptor socket);
  ~JobConnection();

  // Returns false if the job has ended, or if its queue is full of earlier failures.
  bool Send(JobMessage message) const;
  // Fails the job at its end, unless `call` has been repeated by then.
  void AddInterruptedCall(std::shared_ptr<const InterruptedCall> call) const;
  // Sends kGoodbye once the job has no PendingJobWrite.
  void ConfirmEnd() const;
  // For kGoodbye.
  void AddUsage(const JobUsage& usage) const;
  // Returns whether the job has closed the connection, after waiting up to `timeout_ms` for that.
  bool WaitForClose(int timeout_ms) const;
  int descriptor() const { return socket_.get(); }
  // Of the `run` process.
  const ucred& credentials() const { return credentials_; }

 private:
  friend class PendingJobWrite;

  // The caller holds `mutex_`, or is the destructor.
  void SendGoodbye() const;

  FileDescriptor socket_;
  ucred credentials_{};
  mutable std::mutex mutex_;
  mutable std::size_t pending_write_count_ = 0;
  mutable bool has_ended_ = false;
  mutable JobUsage usage_;
  mutable std::vector<std::shared_ptr<const InterruptedCall>> interrupted_calls_;
};

// Delays the end of a job until a buffered write has ended, since no close may follow it. The job
// fails on destruction, unless the write has succeeded.
class PendingJobWrite {
 public:
  explicit PendingJobWrite(std::shared_ptr<const JobConnection> job);
  PendingJobWrite(const PendingJobWrite&) = delete;
  PendingJobWrite& operator=(const PendingJobWrite&) = delete;
  ~PendingJobWrite();

  void SetStatus(Status status) { status_ = std::move(status); }

 private:
  std::shared_ptr<const JobConnection> job_;  // Null if it had ended before the write.
  Status status_{EIO, "the mount stopped before a buffered write was stored"};
};

using JobConnections = std::set<std::shared_ptr<const JobConnection>>;

// The jobs of a thread. There are several if `run` is nested.
struct JobSettings {
  JobConnections connections;
  // The mount cannot see the thread, so `connections` has every job that it may belong to.
  bool is_ambiguous = false;
  bool uses_write_behind = false;
};

struct JobFailure {
  std::optional<fuse_ctx> caller;  // Write-back has none.
  // The jobs that opened the file. They are told whoever made the call.
  JobConnections opener_jobs;
  // Set if the caller has a descriptor for this file during the call.
  std::optional<FileIdentity> open_file;
  std::string description;
  std::optional<IoCall> interrupted_call;  // Set if its repetition would make up for the failure.
  std::optional<CallArguments> arguments;  // Of `interrupted_call`.
};

// How long the end of the mount fails a job.
enum class JobDependency : std::uint8_t { kUntilJobEnds, kWhileConnectionIsHeld };

// Finds the jobs of callers: see mount_protocol/job.h. Thread-safe. Its functions read /proc, so
// they must not run on a shard.
class JobTable {
 public:
  explicit JobTable(std::string_view mount_point);

  // Starts the thread that answers ending jobs while `fuse_descriptor` is connected.
  Status Start(int fuse_descriptor, MountIdentity identity);
  void Stop() { thread_ = {}; }

  // Fails if `caller` may be in a job that could not be told of a failure.
  Result<JobSettings> FindJobs(const fuse_ctx& caller,
                               JobDependency dependency = JobDependency::kUntilJobEnds);
  // Returns true once for each thread between two calls of ForgetThreads. It does not block.
  bool RecordThread(pid_t thread_id);
  bool IsThreadRecorded(pid_t thread_id);
  // Call it every second, since thread ids are reused. It also gives the jobs their usage.
  void ForgetThreads();
  UsageRecorder& usage() { return usage_; }
  InterruptedCalls& interrupted_calls() { return interrupted_calls_; }
  // Call it before the reply, so that the job cannot end first.
  Status ReportFailure(const JobFailure& failure);
  // Fails each job that is known to use the mount, once.
  void ReportStop(const std::vector<Ancestor>& exempt_processes = {});
  // The same at the end of the mount. An ordinary unmount fails no job that has started this
  // process.
  void ReportEnd();

 private:
  using ConnectionPtr = std::shared_ptr<const JobConnection>;

  bool HasBeenUnmounted() const;
  Result<std::vector<Ancestor>> ListVisibleAncestors(pid_t thread_id) const;
  Result<JobSettings> ConnectToAncestors(const std::vector<Ancestor>& ancestors,
                                         JobDependency dependency);
  Result<ConnectionPtr> ConnectToProcess(const Ancestor& process, JobDependency dependency);
  // With `is_exclusive`, the connections are new and not kept for reuse.
  Result<JobConnections> ConnectToUserJobs(uid_t uid, bool is_exclusive);
  // Returns null unless a repetition of the call could be recognized.
  std::shared_ptr<const InterruptedCall> AddInterruptedCall(const JobFailure& failure);
  Status ReportToUserJobs(uid_t uid, const JobFailure& failure);
  Status SendHello(const JobConnection& job) const;
  void RemoveClosedCandidates();
  void IdentifyThreads();
  // The caller holds `mutex_`.
  void DistributeUsage();
  void RemoveEndedJobs();

  const JobMessage hello_;
  // /proc belongs to the mount's PID namespace.
  const bool is_proc_usable_;
  int fuse_descriptor_ = -1;
  MountIdentity identity_;
  std::mutex mutex_;
  // By job name. A job that is known to use the mount stays connected until it ends.
  std::map<std::string, ConnectionPtr> known_jobs_;
  // The others stay connected only for a request or an open file.
  std::map<std::string, std::weak_ptr<const JobConnection>> candidate_jobs_;
  std::set<std::string> stop_reported_job_names_;
  std::mutex thread_mutex_;
  std::set<pid_t> recent_thread_ids_;
  FileDescriptor epoll_;  // Invalid before Start.
  FileDescriptor wakeup_event_;
  UsageRecorder usage_;
  InterruptedCalls interrupted_calls_;
  std::jthread thread_;
};

}  // namespace stripeflow::mount
