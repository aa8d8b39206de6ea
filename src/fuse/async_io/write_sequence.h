#pragma once

#include <sys/types.h>

#include <map>
#include <memory>

#include "base/async.h"
#include "base/result.h"
#include "protocol/layout.h"

namespace stripeflow::mount {

// The requests of one asynchronous append arrive together and in any order, and each has an offset
// that follows from the inode's size. This makes those of one thread and file serial again, and
// fails the rest of a call after its first failure. Not thread-safe.
class WriteSequence {
  struct State;

 public:
  // One request. Its destruction lets the thread's next one proceed.
  class Ticket {
   public:
    Ticket(std::shared_ptr<State> state, pid_t thread_id, std::uint64_t request_id, Extent extent);
    Ticket(const Ticket&) = delete;
    ~Ticket();

    // Returns the total size of the thread's later requests.
    std::uint64_t GetLaterSize() const;
    // Returns when the thread has no earlier ticket, with the failure of one that this continues.
    Task<Status> WaitForTurn();
    // Without this call, the request counts as failed.
    void SetResult(Status result) { result_ = std::move(result); }

   private:
    const std::shared_ptr<State> state_;
    const std::pair<pid_t, std::uint64_t> key_;
    const Extent extent_;
    Status earlier_result_;
    Status result_{EIO, "an earlier request of the call has failed"};
  };

  // `request_id` is the kernel's, and `extent` has the kernel's offset.
  std::unique_ptr<Ticket> AddRequest(EventLoop& loop, pid_t thread_id, std::uint64_t request_id,
                                     Extent extent);

 private:
  struct State {
    explicit State(EventLoop& loop) : ticket_removed(loop) {}

    std::map<std::pair<pid_t, std::uint64_t>, Ticket*> tickets;
    Condition ticket_removed;
  };

  std::shared_ptr<State> state_;
};

}  // namespace stripeflow::mount
