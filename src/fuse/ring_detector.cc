#include "fuse/ring_detector.h"

#include <fcntl.h>

#include "fuse/ring_probe.h"

namespace stripeflow::mount {

void RingDetector::ProbeKernel(const KernelConnection& connection) {
  for (const int flags : {0, O_DIRECT}) {
    const std::optional<RingBehavior> behavior = ProbeRingBehavior(connection, flags);
    if (!behavior) continue;
    GuardScope scope = behavior->polls_first ? GuardScope::kPolledHandles : GuardScope::kAllHandles;
    if (behavior->advances_offset) scope = GuardScope::kNone;
    (flags == 0 ? default_scope_ : direct_scope_) = scope;
  }
}

bool RingDetector::RecordPoll(FileId file, std::uint64_t handle_id, pid_t thread_id,
                              std::uint32_t events) {
  if (default_scope_ != GuardScope::kPolledHandles && direct_scope_ != GuardScope::kPolledHandles)
    return false;
  const std::scoped_lock lock(mutex_);
  if (IsRingPoll(events)) polled_handles_[{file, handle_id}].insert(thread_id);
  return true;
}

void RingDetector::RecordRelease(FileId file, std::uint64_t handle_id) {
  const std::scoped_lock lock(mutex_);
  polled_handles_.erase({file, handle_id});
}

RingUse RingDetector::ClassifyRequest(FileId file, std::uint64_t handle_id, pid_t thread_id,
                                      int flags) {
  const GuardScope scope = (flags & O_DIRECT) != 0 ? direct_scope_ : default_scope_;
  if (scope == GuardScope::kNone) return RingUse::kNone;
  if (scope == GuardScope::kAllHandles || (flags & O_NONBLOCK) != 0) return RingUse::kPossible;
  const std::scoped_lock lock(mutex_);
  const auto handle = polled_handles_.find({file, handle_id});
  if (handle == polled_handles_.end()) return RingUse::kNone;
  return handle->second.erase(thread_id) != 0 ? RingUse::kFirstRequest : RingUse::kPossible;
}

}  // namespace stripeflow::mount
