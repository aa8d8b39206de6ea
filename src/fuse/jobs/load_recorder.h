#pragma once

#include <fuse_lowlevel.h>

#include <array>
#include <deque>
#include <map>
#include <mutex>

#include "fuse/jobs/usage_recorder.h"
#include "protocol/meta_load_messages.h"

namespace stripeflow::mount {

// Counts the bytes and requests of each calling thread, and names its job: the batch system's job
// id, or else the command. Thread-safe.
class LoadRecorder {
 public:
  explicit LoadRecorder(UsageRecorder& usage) : usage_(usage) {}

  // The bytes of `amount` are those of one call, and also count for the caller's `run`.
  void Record(const fuse_ctx& caller, const LoadAmount& amount);
  // Queues a thread without a job name, which may have exited by the next TakeLoads. Returns true
  // if IdentifyQueuedCallers has to be started.
  bool QueueCaller(const fuse_ctx& caller);
  // These two read environments, which needs the mmap lock of a caller. The caller can hold that
  // while it waits for the mount, so no request may wait for them.
  void IdentifyQueuedCallers();
  // Returns the load since the previous call.
  std::vector<JobLoad> TakeLoads();

 private:
  using Key = std::pair<uid_t, pid_t>;
  // Threads of different partitions do not contend.
  struct Partition {
    std::mutex mutex;
    std::map<Key, JobLoad> threads;
  };

  Partition& GetPartition(pid_t thread_id) { return partitions_[thread_id % partitions_.size()]; }

  UsageRecorder& usage_;
  std::array<Partition, 16> partitions_;
  std::mutex queue_mutex_;
  std::deque<Key> queue_;  // The first one is being identified.
};

}  // namespace stripeflow::mount
