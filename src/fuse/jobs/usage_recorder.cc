#include "fuse/jobs/usage_recorder.h"

#include <algorithm>
#include <utility>

#include "mount_protocol/job.h"

namespace stripeflow::mount {
namespace {

// Thread ids are reused.
constexpr Duration kIdleTimeout = 2s;

// The threads of a job have waited during the same interval.
void AddConcurrentUsage(JobUsage& job, const JobUsage& thread) {
  job += thread;
  for (std::size_t index = 0; index < job.waits.size(); ++index) {
    job.waits[index].critical = std::max(job.waits[index].critical, thread.waits[index].total);
  }
}

}  // namespace

template <typename Update>
void UsageRecorder::UpdateThread(pid_t thread_id, UsageKind kind, Update update) {
  if (thread_id == 0) return;
  Partition& partition = partitions_[thread_id % partitions_.size()];
  std::unique_lock lock(partition.mutex);
  Thread& thread = partition.threads[thread_id];
  if (!thread.usage) thread.usage.emplace();
  update(thread);
  // The mount looks up the jobs for the other calls anyway.
  if (kind == UsageKind::kOther || std::exchange(thread.has_transferred, true) || thread.job_pids)
    return;
  lock.unlock();
  on_unidentified_();
}

void UsageRecorder::RecordTransfer(pid_t thread_id, UsageKind kind, std::uint64_t size) {
  UpdateThread(thread_id, kind, [&](Thread& thread) {
    (kind == UsageKind::kWrite ? thread.usage->writes : thread.usage->reads).AddCall(size);
  });
}

void UsageRecorder::BeginWait(pid_t thread_id, UsageKind kind) {
  UpdateThread(thread_id, kind, [](Thread& thread) { ++thread.wait_count; });
}

void UsageRecorder::EndWait(pid_t thread_id, UsageKind kind, Duration duration) {
  UpdateThread(thread_id, kind, [&](Thread& thread) {
    // The concurrent requests of one thread count once on average.
    thread.usage->GetWait(kind).total += duration / thread.wait_count--;
  });
}

std::vector<pid_t> UsageRecorder::ListUnidentifiedThreads() {
  std::vector<pid_t> thread_ids;
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    for (const auto& [thread_id, thread] : partition.threads) {
      if (thread.has_transferred && !thread.job_pids) thread_ids.push_back(thread_id);
    }
  }
  return thread_ids;
}

void UsageRecorder::SetAncestors(pid_t thread_id, const std::vector<Ancestor>& ancestors) {
  std::vector<pid_t> job_pids;
  for (const Ancestor& process : ancestors) {
    if (IsJobName(process.name)) job_pids.push_back(process.pid);
  }
  UpdateThread(thread_id, UsageKind::kOther,
               [&](Thread& thread) { thread.job_pids = std::move(job_pids); });
}

std::map<pid_t, JobUsage> UsageRecorder::TakeUsage() {
  std::map<pid_t, JobUsage> jobs;
  const auto now = std::chrono::steady_clock::now();
  for (Partition& partition : partitions_) {
    const std::scoped_lock lock(partition.mutex);
    for (auto& [thread_id, thread] : partition.threads) {
      if (!thread.usage || !thread.job_pids) continue;
      for (const pid_t pid : *thread.job_pids) AddConcurrentUsage(jobs[pid], *thread.usage);
      thread.usage.reset();
      thread.use_time = now;
    }
    std::erase_if(partition.threads, [now](const auto& entry) {
      return entry.second.wait_count == 0 && now - entry.second.use_time > kIdleTimeout;
    });
  }
  return jobs;
}

}  // namespace stripeflow::mount
