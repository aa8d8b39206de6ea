#pragma once

#include <vector>

#include "client/call.h"

// Chooses servers for work that any server of a file's set can do: parity, the second copy of a
// size mark, and handed-off data.
namespace stripeflow::client {

// Returns the responsive servers of the set that are not slow, in layout order.
std::vector<ServerId> ListPreferredServers(Call& call);

// Keeps the order of `servers`.
std::vector<ServerId> ExcludeServers(std::vector<ServerId> servers, std::vector<ServerId> excluded);

// Returns the less loaded of two random `candidates`, or kNoServer if there are none. Always taking
// the least loaded would send every client to the same server.
ServerId ChooseServer(Call& call, const std::vector<ServerId>& candidates);

// Runs `task`, which depends only on `server`. After `timeout` it cancels the task, marks the
// server unresponsive and returns kRetryError. `T` is Status or a Result.
template <typename T>
Task<T> RunWithFailoverTimeout(Call& call, ServerId server, Task<T> task, Duration timeout) {
  RunningTask<T> running(call.loop(), std::move(task));
  const bool is_done = co_await running.WaitUntil(call.loop().Now() + timeout);
  if (is_done) co_return running.TakeResult();
  call.servers().GetLink(server).MarkUnresponsive();
  co_return MakeError(kRetryError, "no answer from server {} within {} ms", server, timeout / 1ms);
}

// Tracks the servers that were tried for one record.
class ServerSelector {
 public:
  explicit ServerSelector(Call& call) : call_(call) {}

  // Returns the preferred servers that have not failed, without `excluded`.
  std::vector<ServerId> ListPreferred(const std::vector<ServerId>& excluded) const;
  // Returns any server but `excluded` that has not failed. When all have, it starts again after a
  // delay, or returns the last error if no failure was transient.
  Task<Result<ServerId>> ChooseFallback(std::vector<ServerId> excluded);
  // Doubles with each failure, so that a cluster that is slow everywhere still finishes.
  Duration GetTimeout() const;
  // Returns `error` if no other server can succeed either.
  Status RecordFailure(ServerId server, const Status& error);

 private:
  Call& call_;
  std::vector<ServerId> failed_servers_;
  Status last_error_;
  bool has_transient_failure_ = false;
  int timeout_count_ = 0;
  int round_count_ = 0;
};

}  // namespace stripeflow::client
