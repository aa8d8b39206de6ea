#pragma once

#include "fuse/shard.h"

namespace stripeflow::mount {

// Returns the jobs of the caller of `request`, and connects to them: for a query of the mount point
// only while the result exists.
Task<Result<JobSettings>> FindCallerJobs(Shard& shard, const Request& request);
// Whether `request` may be the first of its job, which must learn of the mount's death from now on.
bool MayStartJob(Shard& shard, const Request& request);

// If `request` may repeat a call that has failed with EINTR, await the second before it starts.
bool MayRepeatInterruptedCall(Shard& shard, const Request& request);
Task<> RecordRepetition(Shard& shard, const Request& request);

// Counts the time until its destruction as a wait of the caller of `request`.
class JobWait {
 public:
  JobWait(Shard& shard, const Request& request);
  JobWait(const JobWait&) = delete;
  JobWait& operator=(const JobWait&) = delete;
  ~JobWait();

 private:
  Shard& shard_;
  const pid_t thread_id_;
  const UsageKind kind_;
  const TimePoint start_time_;
};

// Whether `status`, as the result of `request`, makes the caller's jobs fail.
bool IsJobFailure(const Request& request, const Status& status);

// Reports such a failure and returns it with the file's name. It runs on the file's shard.
Task<Status> ReportJobFailure(Shard& shard, Request& request, Status status);

// Tells the jobs that have files open on `shard` that the mount stops.
void ReportStopToJobs(Shard& shard);
// Call it before a stopping shard destroys `request`. It reads /proc.
void ReportCancelledRequest(Shard& shard, const Request& request);

}  // namespace stripeflow::mount
