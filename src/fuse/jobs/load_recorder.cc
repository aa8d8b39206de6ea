#include "fuse/jobs/load_recorder.h"

#include <algorithm>
#include <cctype>

#include "base/text_file.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxEnvironmentSize = 1 * kMiB;
constexpr std::size_t kMaxQueueSize = 4096;
constexpr const char* kUnknownJob = "(unknown)";
constexpr std::array kJobVariables = {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"};

// Returns an empty name if the thread has exited or is not visible.
std::string ReadRawJobName(pid_t thread_id) {
  const Result<std::string> environment =
      ReadTextFile(fmt::format("/proc/{}/environ", thread_id), kMaxEnvironmentSize);
  const std::string text = environment.ok() ? '\0' + *environment : std::string();
  for (const char* variable : kJobVariables) {
    const std::string prefix = fmt::format("{}{}=", '\0', variable);
    const std::size_t index = text.find(prefix);
    if (index != std::string::npos) return &text[index + prefix.size()];
  }
  const Result<std::string> command = ReadTextFile(fmt::format("/proc/{}/comm", thread_id));
  return command.ok() ? command->substr(0, command->size() - 1) : std::string();
}

// The user chooses the text, and it becomes a label.
std::string ReadJobName(pid_t thread_id) {
  std::string name = ReadRawJobName(thread_id).substr(0, kMaxJobNameSize);
  const auto is_unsafe = [](unsigned char character) {
    return std::isalnum(character) == 0 && character != '.' && character != '-';
  };
  std::ranges::replace_if(name, is_unsafe, '_');
  return name;
}

}  // namespace

void LoadRecorder::Record(const fuse_ctx& caller, const LoadAmount& amount) {
  Partition& partition = GetPartition(caller.pid);
  const std::scoped_lock lock(partition.mutex);
  partition.threads[{caller.uid, caller.pid}].amount += amount;
}

bool LoadRecorder::QueueCaller(const fuse_ctx& caller) {
  Partition& partition = GetPartition(caller.pid);
  const Key key(caller.uid, caller.pid);
  const std::scoped_lock lock(partition.mutex);
  std::string& job = partition.threads[key].job;
  if (!job.empty()) return false;
  job = kUnknownJob;
  const std::scoped_lock queue_lock(queue_mutex_);
  if (queue_.size() < kMaxQueueSize) queue_.push_back(key);
  return queue_.size() == 1;
}

void LoadRecorder::IdentifyQueuedCallers() {
  for (std::unique_lock queue_lock(queue_mutex_); !queue_.empty(); queue_.pop_front()) {
    const Key key = queue_.front();
    queue_lock.unlock();
    if (std::string job = ReadJobName(key.second); !job.empty()) {
      Partition& partition = GetPartition(key.second);
      const std::scoped_lock lock(partition.mutex);
      partition.threads[key].job = std::move(job);
    }
    queue_lock.lock();
  }
}

std::vector<JobLoad> LoadRecorder::TakeLoads() {
  std::vector<JobLoad> loads;
  for (Partition& partition : partitions_) {
    std::unique_lock lock(partition.mutex);
    std::map<Key, Thread> threads = std::exchange(partition.threads, {});
    lock.unlock();
    for (auto& [key, thread] : threads) {
      if (thread.amount.GetWeight() == 0) continue;
      // The thread may have run another program since.
      if (std::string job = ReadJobName(key.second); !job.empty()) thread.job = std::move(job);
      loads.push_back({key.first, thread.job.empty() ? kUnknownJob : thread.job, thread.amount});
      // It keeps its name for one more interval, in which it may exit.
      lock.lock();
      partition.threads[key].job = thread.job;
      lock.unlock();
    }
  }
  return RankJobLoads(loads, kMaxLoadEntryCount);
}

}  // namespace stripeflow::mount
