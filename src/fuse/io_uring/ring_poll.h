#pragma once

#include <poll.h>

#include <cstdint>

namespace stripeflow::mount {

// The steps of an io_uring read or write that send a FUSE_POLL.
enum class RingPoll : std::uint8_t {
  kNone,     // The request is from poll, select or epoll.
  kAttempt,  // Before a nonblocking attempt, from Linux 6.12 on, unless the file has O_NONBLOCK.
  kWait,     // After such an attempt has left bytes to transfer.
  kWakeup,   // After a notification has ended that wait. The thread then repeats the attempt.
};

// select adds the band events. poll and epoll always ask for POLLHUP, and have no use for POLLNVAL.
inline RingPoll ClassifyPoll(std::uint32_t events) {
  if (events == POLLIN || events == POLLOUT) return RingPoll::kAttempt;
  if ((events & (POLLRDNORM | POLLWRNORM)) == 0 || (events & (POLLRDBAND | POLLWRBAND)) != 0)
    return RingPoll::kNone;
  if ((events & POLLHUP) == 0) return RingPoll::kWait;
  return (events & POLLNVAL) != 0 ? RingPoll::kWakeup : RingPoll::kNone;
}

}  // namespace stripeflow::mount
