#pragma once

#include <sys/types.h>

#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/function.h"
#include "mount_protocol/job_usage.h"
#include "mount_protocol/process_tree.h"

namespace stripeflow::mount {

// Collects each thread's JobUsage until its jobs take it. Thread-safe.
class UsageRecorder {
 public:
  // `on_unidentified` runs when ListUnidentifiedThreads has a new result.
  explicit UsageRecorder(Callback on_unidentified) : on_unidentified_(std::move(on_unidentified)) {}

  void RecordTransfer(pid_t thread_id, UsageKind kind, std::uint64_t size);
  void BeginWait(pid_t thread_id, UsageKind kind);
  void EndWait(pid_t thread_id, UsageKind kind, Duration duration);

  // Returns the threads that transfer data, and whose ancestors are not set.
  std::vector<pid_t> ListUnidentifiedThreads();
  void SetAncestors(pid_t thread_id, const std::vector<Ancestor>& ancestors);
  // Returns the usage since the previous call, by the process id of `run`.
  std::map<pid_t, JobUsage> TakeUsage();

 private:
  struct Thread {
    std::optional<std::vector<pid_t>> job_pids;
    bool has_transferred = false;
    std::size_t wait_count = 0;
    std::chrono::steady_clock::time_point use_time = std::chrono::steady_clock::now();
    std::optional<JobUsage> usage;
  };
  // Threads of different partitions do not contend.
  struct Partition {
    std::mutex mutex;
    std::map<pid_t, Thread> threads;
  };

  template <typename Update>
  void UpdateThread(pid_t thread_id, UsageKind kind, Update update);

  const Callback on_unidentified_;
  std::array<Partition, 16> partitions_;
};

}  // namespace stripeflow::mount
