#pragma once

#include "base/event_loop.h"
#include "base/task.h"
#include "protocol/data_messages.h"

namespace stripeflow::client {

class Call;

// How long a caller that may need none of the absent servers waits for a file's times.
inline constexpr Duration kTimeQueryTimeout = 250ms;

// Makes sure that no time from a faster clock hides the time of one call. The call's own servers
// know only a part of the file's times, but every size query has told them a bound of the time
// that it returned (journal/wall-clock.md).
class WriteTimeCheck {
 public:
  explicit WriteTimeCheck(Call& call) : call_(call) {}

  void RecordAck(const WriteAck& ack);
  // Await it once `mark` is durable. If the file has a later time, it logs the mark again.
  Task<Status> LogAgainIfHidden(SizeMark mark);
  // Whether the call's size queries are for this check, so that they report no time.
  bool is_querying() const { return is_querying_; }

 private:
  bool IsBehind(std::int64_t time_ns) const;
  Task<Status> LoadTimes();

  Call& call_;
  bool is_hidden_ = false;
  // A future time that a query may have returned since the file's times were loaded, or 0.
  std::int64_t reported_time_ns_ = 0;
  bool has_server_restarted_ = false;  // Since then.
  bool is_querying_ = false;
};

}  // namespace stripeflow::client
