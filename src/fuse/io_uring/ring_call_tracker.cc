#include "fuse/io_uring/ring_call_tracker.h"

#include <utility>

namespace stripeflow::mount {

bool RingCallTracker::RecordPoll(pid_t thread_id, RingPoll poll) {
  ThreadState& thread = threads_[thread_id];
  const bool has_transferred = std::exchange(thread.transfer_end, std::nullopt).has_value();
  const bool had_attempt_poll = std::exchange(thread.has_attempt_poll, poll == RingPoll::kAttempt);
  if (poll == RingPoll::kAttempt) {
    // The previous attempt has ended without a request, at the inode's size.
    if (had_attempt_poll || thread.is_worker) thread.is_continuing = false;
    return false;
  }
  if (poll == RingPoll::kWakeup) {
    thread.is_continuing = true;
    return false;
  }
  const bool is_partial = has_transferred && thread.may_be_nonblocking;
  thread.is_continuing = is_partial && thread.is_worker;
  return is_partial && !thread.is_worker;
}

RingCallTracker::RequestContext RingCallTracker::RecordRequest(pid_t thread_id,
                                                               std::uint64_t offset,
                                                               bool polls_first) {
  ThreadState& thread = threads_[thread_id];
  const bool has_attempt_poll = std::exchange(thread.has_attempt_poll, false);
  const bool may_start_attempt = has_attempt_poll || !polls_first || thread.is_worker;
  if (thread.transfer_end != offset) thread.transfer_end.reset();
  return {.is_continuation = std::exchange(thread.is_continuing, false) && may_start_attempt,
          .follows_attempt_poll = has_attempt_poll,
          .follows_transfer = thread.transfer_end.has_value()};
}

void RingCallTracker::RecordTransfer(pid_t thread_id, Extent extent, bool may_be_nonblocking,
                                     bool is_worker) {
  ThreadState& thread = threads_[thread_id];
  if (extent.size != 0) thread.transfer_end = extent.end();
  thread.may_be_nonblocking = may_be_nonblocking;
  thread.is_worker = is_worker;
}

}  // namespace stripeflow::mount
