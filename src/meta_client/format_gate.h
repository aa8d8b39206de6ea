#pragma once

#include "meta_client/meta_client.h"

namespace stripeflow {

// Tells whether a process may use a format version (I28). It belongs to the loop of `meta`, which
// must outlive it.
class FormatGate {
 public:
  static constexpr Duration kRefreshInterval = 10s;

  explicit FormatGate(MetaClient& meta) : meta_(meta) {}

  // Never waits. It fetches the cluster's active version in the background, at most once in
  // kRefreshInterval, and returns false until the first reply.
  bool IsActive(std::uint32_t version);
  // Call it when a request has failed with EPROTONOSUPPORT. It restores the initial state.
  void Reset();

 private:
  Task<> FetchActiveVersion();

  MetaClient& meta_;
  std::uint32_t active_version_ = 0;
  TimePoint next_fetch_time_ = TimePoint::min();
  TaskScope fetch_;
};

}  // namespace stripeflow
