#pragma once

#include <cstdint>
#include <unordered_map>

#include "base/result.h"

namespace stripeflow::meta {

// Bounds the calls of users in a metadata service. The limits of the Service are higher, so it
// always has room for the calls that keep leases.
class CallLimiter {
 public:
  static constexpr std::size_t kMaxCallCount = 65536;
  static constexpr std::size_t kMaxCallCountPerSession = 1024;

  // EBUSY at a limit. After a success, call EndCall.
  Status BeginCall(std::uint64_t session_id);
  void EndCall(std::uint64_t session_id);

 private:
  std::size_t total_count_ = 0;
  std::unordered_map<std::uint64_t, std::size_t> session_counts_;
};

}  // namespace stripeflow::meta
