#pragma once

#include <map>
#include <memory>

#include "base/async.h"
#include "net/service.h"
#include "store/store.h"

namespace stripeflow {

// Bounds the buffers of one kind of call, from its disk read until the socket has taken its reply.
// While calls wait, a session that holds permits and does not read its replies is closed (I3).
// Sessions take turns, so that many stalled ones are closed together.
class ReplyBudget {
 public:
  ReplyBudget(EventLoop& loop, std::size_t permit_count);

  // The reference can outlive this object. ENOTCONN if `session` has closed.
  Task<Result<std::shared_ptr<void>>> Acquire(SessionPtr session, IoPriority priority);

 private:
  struct Holder {
    std::weak_ptr<Session> session;
    std::size_t permit_count = 0;
    // The size that its socket had accepted at the last scan, if it had unsent payloads then.
    std::optional<std::uint64_t> sent_size;
  };
  struct State {
    Semaphore foreground_permits;
    Semaphore background_permits;
    std::map<std::uint64_t, Holder> holders;  // By session id.
    std::size_t waiter_count = 0;
    // A call holds that of its session id and priority while it waits for a permit.
    std::map<std::pair<std::uint64_t, const Semaphore*>, std::shared_ptr<Semaphore>> queue_mutexes;
  };
  class Permit;

  void StartScanTimer();
  void CloseStalledSessions();

  EventLoop& loop_;
  const std::shared_ptr<State> state_;
  Timer scan_timer_;
};

}  // namespace stripeflow
