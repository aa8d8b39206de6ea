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

// The user chooses the text, and it becomes a label.
void SetJobName(JobLoad& load, std::string_view name, bool is_batch_job) {
  load.job = name.substr(0, kMaxJobNameSize);
  load.is_batch_job = is_batch_job;
  const auto is_unsafe = [](unsigned char character) {
    return std::isalnum(character) == 0 && character != '.' && character != '-';
  };
  std::ranges::replace_if(load.job, is_unsafe, '_');
}

// Sets the job of `load`, unless the thread has exited or is not visible.
void ReadJob(pid_t thread_id, JobLoad& load) {
  const Result<std::string> environment =
      ReadTextFile(fmt::format("/proc/{}/environ", thread_id), kMaxEnvironmentSize);
  const std::string text = environment.ok() ? '\0' + *environment : std::string();
  for (const char* variable : kJobVariables) {
    const std::string prefix = fmt::format("{}{}=", '\0', variable);
    const std::size_t index = text.find(prefix);
    if (index != std::string::npos && text[index + prefix.size()] != '\0')
      return SetJobName(load, &text[index + prefix.size()], /*is_batch_job=*/true);
  }
  const Result<std::string> command = ReadTextFile(fmt::format("/proc/{}/comm", thread_id));
  if (command.ok() && command->size() > 1)
    SetJobName(load, command->substr(0, command->size() - 1), /*is_batch_job=*/false);
}

}  // namespace

void LoadRecorder::Record(const fuse_ctx& caller, const LoadAmount& amount) {
  if (amount.written_byte_count != 0)
    usage_.RecordTransfer(caller.pid, UsageKind::kWrite, amount.written_byte_count);
  if (amount.read_byte_count != 0)
    usage_.RecordTransfer(caller.pid, UsageKind::kRead, amount.read_byte_count);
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
    JobLoad load;
    ReadJob(key.second, load);
    if (!load.job.empty()) {
      Partition& partition = GetPartition(key.second);
      const std::scoped_lock lock(partition.mutex);
      SetJobName(partition.threads[key], load.job, load.is_batch_job);
    }
    queue_lock.lock();
  }
}

std::vector<JobLoad> LoadRecorder::TakeLoads() {
  std::vector<JobLoad> loads;
  for (Partition& partition : partitions_) {
    std::unique_lock lock(partition.mutex);
    std::map<Key, JobLoad> threads = std::exchange(partition.threads, {});
    lock.unlock();
    for (auto& [key, load] : threads) {
      if (load.amount.GetWeight() == 0) continue;
      // The thread may have run another program since.
      ReadJob(key.second, load);
      loads.push_back(
          {key.first, load.job.empty() ? kUnknownJob : load.job, load.amount, load.is_batch_job});
      // It keeps its name for one more interval, in which it may exit.
      lock.lock();
      partition.threads[key].job = load.job;
      partition.threads[key].is_batch_job = load.is_batch_job;
      lock.unlock();
    }
  }
  return RankJobLoads(loads, kMaxLoadEntryCount);
}

}  // namespace stripeflow::mount
