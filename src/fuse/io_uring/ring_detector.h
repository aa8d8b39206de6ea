#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "fuse/io_uring/ring_probe.h"

namespace stripeflow::mount {

// Whether a request may come from io_uring on a kernel that does not advance its offset.
enum class RingUse : std::uint8_t {
  kNone,
  kPossible,
  kFirstRequest,
  kLaterRequest,  // Of a call that has started with kFirstRequest, if it is a read of io_uring.
  // As kPossible, but the handle lacks the poll that precedes the continuation of a short read.
  kUnpolled,
};

// Selects the requests that need a RingOffsetGuard, which is too slow for all. Recent kernels poll
// a handle before io_uring uses it, unless it has O_NONBLOCK. Thread-safe.
class RingDetector {
 public:
  // Call it once the mount serves requests. Without a result, the guard stays on.
  void ProbeKernel(const KernelConnection& connection,
                   decltype(&ProbeRingBehavior) probe_behavior = ProbeRingBehavior);

  // Returns false if no poll matters on this kernel.
  bool RecordPoll(FileId file, std::uint64_t handle_id, pid_t thread_id, std::uint32_t events);
  void RecordRelease(FileId file, std::uint64_t handle_id);
  // `flags` are the descriptor's current status flags.
  RingUse ClassifyRequest(FileId file, std::uint64_t handle_id, pid_t thread_id, int flags);

 private:
  enum class GuardScope : std::uint8_t { kNone, kPolledHandles, kAllHandles };
  struct PolledHandle {
    bool has_ring_poll = false;
    std::set<pid_t> thread_ids;  // Of the threads that have polled it since their last request.
  };

  std::atomic<GuardScope> default_scope_ = GuardScope::kPolledHandles;
  std::atomic<GuardScope> direct_scope_ = GuardScope::kAllHandles;  // With O_DIRECT.
  std::mutex mutex_;
  std::map<std::pair<FileId, std::uint64_t>, PolledHandle> polled_handles_;
};

}  // namespace stripeflow::mount
