#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/async.h"
#include "base/result.h"
#include "fuse/inodes/file_node.h"

namespace stripeflow::mount {

// Delays the release of an orphan until the mount's next removal, so that the metadata service
// commits the two together. A program such as `rm -r` then causes one commit for each file
// (journal/name-latency.md).
class ReleaseScheduler {
 public:
  // Only `loop` may call RunRelease and SendDelayedReleases.
  explicit ReleaseScheduler(EventLoop& loop) : loop_(loop), removal_started_(loop) {}

  Task<Status> RunRelease(Task<Status> release);
  // Await it directly before sending a removal.
  Task<> SendDelayedReleases();
  // Waits, for a limited time, until the releases so far have ended. It may run on any loop.
  Task<> WaitForReleases(EventLoop& caller_loop) const;

  // The orphans whose release has not been sent, and which an open may still take back. These three
  // may run on any loop.
  void AddPending(FileId id, Orphan orphan);
  bool IsPending(FileId id) const;
  std::vector<Orphan> TakePending(FileId id);

 private:
  EventLoop& loop_;
  Condition removal_started_;
  std::atomic<std::uint64_t> started_count_ = 0;
  std::atomic<std::uint64_t> ended_count_ = 0;
  mutable std::mutex mutex_;
  std::map<FileId, std::vector<Orphan>> pending_orphans_;
};

}  // namespace stripeflow::mount
