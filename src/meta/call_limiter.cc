#include "meta/call_limiter.h"

namespace stripeflow::meta {

Status CallLimiter::BeginCall(std::uint64_t session_id) {
  if (total_count_ == kMaxCallCount || session_counts_[session_id] == kMaxCallCountPerSession)
    return MakeError(EBUSY, "too many calls of users in progress: call_count={}", total_count_);
  ++total_count_;
  ++session_counts_[session_id];
  return {};
}

void CallLimiter::EndCall(std::uint64_t session_id) {
  --total_count_;
  if (--session_counts_[session_id] == 0) session_counts_.erase(session_id);
}

}  // namespace stripeflow::meta
