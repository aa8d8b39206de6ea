#pragma once

#include "meta/key_value/operation.h"

namespace stripeflow::meta {

// The revision up to which the event log may lack events that a server has not applied.
inline constexpr const char* kEventHorizonKey = "/stripeflow/event_horizon";

// Bounds the event log while some server does not read it. It drops old deletions, and the
// truncates that a later event replaces, so that what remains depends only on the live files. A
// server that is behind the horizon compares its files with the namespace instead.
class EventCompactor {
 public:
  EventCompactor(OperationRunner& runner, std::uint32_t max_event_count)
      : runner_(runner), max_event_count_(max_event_count) {}

  // Considers the events that existed at the previous call, if they are more than `max_event_count`
  // plus twice what the last compaction has kept.
  Task<Status> Compact();

 private:
  // Returns the number of events that it has kept.
  Task<Result<std::size_t>> CompactThrough(Revision horizon);

  OperationRunner& runner_;
  const std::uint32_t max_event_count_;
  Revision previous_revision_ = 0;
  std::size_t kept_count_ = 0;
};

}  // namespace stripeflow::meta
