#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "fuse/io_uring/ring_offset_guard.h"
#include "fuse/io_uring/ring_probe.h"

namespace stripeflow::mount {

// Selects the requests that need a RingOffsetGuard, which is too slow for all. Recent kernels poll
// a handle before io_uring uses it, unless it has O_NONBLOCK, or a worker continues a chain of
// linked entries. Thread-safe.
class RingDetector {
 public:
  // Call it once the mount serves requests. Without a result, the guard stays on.
  void ProbeKernel(const KernelConnection& connection,
                   decltype(&ProbeRingBehavior) probe_behavior = ProbeRingBehavior);

  // Returns the guard that must see the handle's polls, or null if none matters on this kernel.
  std::shared_ptr<RingOffsetGuard> GetPollGuard(FileId file, std::uint64_t handle_id);
  // Returns null if a read or write needs no guard. `flags` are the descriptor's status flags.
  std::shared_ptr<RingOffsetGuard> GetTransferGuard(FileId file, std::uint64_t handle_id, int flags,
                                                    pid_t thread_id);
  // Whether a RingPoll::kAttempt precedes each nonblocking attempt on a descriptor with `flags`.
  bool PollsBeforeAttempts(int flags) const;
  void RecordRelease(FileId file, std::uint64_t handle_id);

  // Until then, all handles are guarded.
  bool is_probed() const { return is_probed_; }
  bool NeedsGuard(int flags) const { return GetScope(flags) != GuardScope::kNone; }

 private:
  enum class GuardScope : std::uint8_t { kNone, kPolledHandles, kAllHandles };

  GuardScope GetScope(int flags) const;

  std::atomic<GuardScope> default_scope_ = GuardScope::kPolledHandles;
  std::atomic<GuardScope> direct_scope_ = GuardScope::kAllHandles;  // With O_DIRECT.
  std::atomic<bool> is_probed_ = false;
  std::mutex mutex_;
  std::map<std::pair<FileId, std::uint64_t>, std::shared_ptr<RingOffsetGuard>> guards_;
};

}  // namespace stripeflow::mount
