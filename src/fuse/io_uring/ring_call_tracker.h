#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "fuse/io_uring/ring_poll.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

// Follows the io_uring calls of one handle, either its reads or its writes, through their polls.
//
// io_uring continues a partial transfer after a RingPoll::kWait. If the file is ready, a worker
// thread does so at once, but any other thread may start other calls first. So the tracker defers
// those continuations: each is then the request that follows a RingPoll::kWakeup. Not thread-safe.
class RingCallTracker {
 public:
  struct RequestContext {
    bool is_continuation = false;
    bool follows_attempt_poll = false;
    bool follows_transfer = false;  // The thread's previous request has ended at its offset.
  };

  // Returns true if the poll must be answered with no events, after a notification.
  bool RecordPoll(pid_t thread_id, RingPoll poll);
  // With `polls_first`, a RingPoll::kAttempt precedes each nonblocking attempt.
  RequestContext RecordRequest(pid_t thread_id, std::uint64_t offset, bool polls_first);
  // Call it before the reply that transfers `extent`. `may_be_nonblocking` is false for a request
  // that io_uring makes only in a blocking attempt, which it does not continue.
  void RecordTransfer(pid_t thread_id, Extent extent, bool may_be_nonblocking, bool is_worker);

 private:
  struct ThreadState {
    std::optional<std::uint64_t> transfer_end;  // Set if its current call may have moved bytes.
    bool may_be_nonblocking = false;
    bool is_worker = false;
    bool has_attempt_poll = false;  // Since its last request.
    bool is_continuing = false;
  };

  std::map<pid_t, ThreadState> threads_;
};

}  // namespace stripeflow::mount
