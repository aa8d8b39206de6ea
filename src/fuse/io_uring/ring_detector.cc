#include "fuse/io_uring/ring_detector.h"

#include <fcntl.h>

#include "fuse/io_uring/ring_probe.h"
#include "fuse/io_uring/worker_threads.h"

namespace stripeflow::mount {

void RingDetector::ProbeKernel(const KernelConnection& connection,
                               decltype(&ProbeRingBehavior) probe_behavior) {
  // `default_scope_` changes last. Until then it keeps GetPollGuard from disabling later polls.
  for (const int flags : {O_DIRECT, 0}) {
    const std::optional<RingBehavior> behavior = probe_behavior(connection, flags);
    if (!behavior) continue;
    GuardScope scope = behavior->polls_first ? GuardScope::kPolledHandles : GuardScope::kAllHandles;
    if (behavior->advances_offset) scope = GuardScope::kNone;
    (flags == 0 ? default_scope_ : direct_scope_) = scope;
  }
  is_probed_ = true;
}

std::shared_ptr<RingOffsetGuard> RingDetector::GetPollGuard(FileId file, std::uint64_t handle_id) {
  if (default_scope_ == GuardScope::kNone && direct_scope_ == GuardScope::kNone) return nullptr;
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<RingOffsetGuard>& guard = guards_[{file, handle_id}];
  if (!guard) guard = std::make_shared<RingOffsetGuard>();
  return guard;
}

std::shared_ptr<RingOffsetGuard> RingDetector::GetTransferGuard(FileId file,
                                                                std::uint64_t handle_id, int flags,
                                                                pid_t thread_id) {
  if (!NeedsGuard(flags)) return nullptr;
  if (!PollsBeforeAttempts(flags) || MayBeRingWorker(thread_id))
    return GetPollGuard(file, handle_id);
  const std::scoped_lock lock(mutex_);
  const auto entry = guards_.find({file, handle_id});
  return entry != guards_.end() && entry->second->HasRingPoll() ? entry->second : nullptr;
}

bool RingDetector::PollsBeforeAttempts(int flags) const {
  return GetScope(flags) == GuardScope::kPolledHandles && (flags & O_NONBLOCK) == 0;
}

void RingDetector::RecordRelease(FileId file, std::uint64_t handle_id) {
  const std::scoped_lock lock(mutex_);
  guards_.erase({file, handle_id});
}

RingDetector::GuardScope RingDetector::GetScope(int flags) const {
  return (flags & O_DIRECT) != 0 ? direct_scope_ : default_scope_;
}

}  // namespace stripeflow::mount
