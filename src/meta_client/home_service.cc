#include "meta_client/home_service.h"

#include "protocol/meta_messages.h"

namespace stripeflow {
namespace {

// The lookup waits in the queue of users' calls, so an overloaded service exceeds this.
constexpr Duration kMaxLookupLatency = 500ms;
constexpr Duration kLookupTimeout = 20s;
constexpr Duration kMaxReturnInterval = 1min;
constexpr int kReturnIntervalFactor = 4;

}  // namespace

void HomeService::NoteCall() {
  if (failover_.preferred_index() != index_ && check_.size() == 0 &&
      loop_.Now() >= next_check_time_) {
    check_.Spawn(ReturnIfServing());
  }
}

Task<> HomeService::ReturnIfServing() {
  const TimePoint start_time = loop_.Now();
  const LookupRequest request{.path = {.path = "/"}};
  const Result<FileInfo> reply = co_await channel_.Call(request, start_time + kLookupTimeout);
  const TimePoint now = loop_.Now();
  next_check_time_ = now + kMinCheckInterval;
  if (!reply.ok() || now - start_time > kMaxLookupLatency) co_return;
  failover_.PreferForLaterCalls(index_);
  const bool is_repeated = now < return_time_ + 2 * kMaxReturnInterval;
  return_interval_ = is_repeated
                         ? std::min(kReturnIntervalFactor * return_interval_, kMaxReturnInterval)
                         : kMinCheckInterval;
  return_time_ = now;
  next_check_time_ = now + return_interval_;
}

}  // namespace stripeflow
