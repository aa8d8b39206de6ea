#pragma once

#include <fuse_lowlevel.h>

#include <array>
#include <map>
#include <mutex>

#include "protocol/meta_load_messages.h"

namespace stripeflow::mount {

// Counts the bytes and requests of each calling thread, and names its job: the batch system's job
// id, or else the command. Thread-safe.
class LoadRecorder {
 public:
  void Record(const fuse_ctx& caller, const LoadAmount& amount);
  // Names the job of a new thread, which may have exited by the next TakeLoads. May block.
  void IdentifyCaller(const fuse_ctx& caller);
  // Returns the load since the previous call. May block.
  std::vector<JobLoad> TakeLoads();

 private:
  using Key = std::pair<uid_t, pid_t>;
  struct Thread {
    std::string job;
    LoadAmount amount;
  };
  // Threads of different partitions do not contend.
  struct Partition {
    std::mutex mutex;
    std::map<Key, Thread> threads;
  };

  Partition& GetPartition(const fuse_ctx& caller) {
    return partitions_[caller.pid % partitions_.size()];
  }

  std::array<Partition, 16> partitions_;
};

}  // namespace stripeflow::mount
