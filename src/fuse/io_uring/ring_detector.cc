#include "fuse/io_uring/ring_detector.h"

#include <fcntl.h>

#include "fuse/io_uring/ring_probe.h"

namespace stripeflow::mount {

void RingDetector::ProbeKernel(const KernelConnection& connection,
                               decltype(&ProbeRingBehavior) probe_behavior) {
  // `default_scope_` changes last. Until then it keeps RecordPoll from disabling all later polls.
  for (const int flags : {O_DIRECT, 0}) {
    const std::optional<RingBehavior> behavior = probe_behavior(connection, flags);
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
  PolledHandle& handle = polled_handles_[{file, handle_id}];
  handle.has_ring_poll |= IsRingPoll(events);
  handle.thread_ids.insert(thread_id);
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
  if (scope == GuardScope::kAllHandles) return RingUse::kPossible;
  const std::scoped_lock lock(mutex_);
  const auto handle = polled_handles_.find({file, handle_id});
  const bool is_known = handle != polled_handles_.end();
  const bool has_polled = is_known && handle->second.thread_ids.erase(thread_id) != 0;
  if ((flags & O_NONBLOCK) != 0) return is_known ? RingUse::kPossible : RingUse::kUnpolled;
  if (!is_known || !handle->second.has_ring_poll) return RingUse::kNone;
  return has_polled ? RingUse::kFirstRequest : RingUse::kLaterRequest;
}

}  // namespace stripeflow::mount
