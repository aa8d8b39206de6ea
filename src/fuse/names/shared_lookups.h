#pragma once

#include <map>

#include "base/async.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// The ranks of a host walk the same directories at the same time. Beyond a few concurrent lookups
// of one name, a caller takes the result of any lookup that was sent after its own call began.
class SharedLookups {
 public:
  // Enough that a caller seldom waits long for the next one to be sent.
  static constexpr std::size_t kMaxRunningCount = 4;
  // After this time, a caller sends its own lookup.
  static constexpr Duration kMaxWaitTime = 1s;

  using Sender = Function<Task<Result<FileInfo>>(PathReference, TimePoint deadline)>;

  SharedLookups(EventLoop& loop, Sender send) : loop_(loop), send_(std::move(send)) {}

  Task<Result<FileInfo>> LookUp(PathReference path, TimePoint deadline);

 private:
  struct Name {
    explicit Name(EventLoop& loop) : lookup_ended(loop) {}

    std::size_t caller_count = 0;
    std::size_t running_count = 0;
    std::uint64_t sent_count = 0;
    std::uint64_t result_number = 0;  // Of the lookup that has returned `result`, from 1 on.
    Result<FileInfo> result = FileInfo();
    Condition lookup_ended;
  };

  EventLoop& loop_;
  Sender send_;
  std::map<std::pair<FileId, std::string>, Name> names_;
};

}  // namespace stripeflow::mount
