#pragma once

#include <memory>

#include "base/event_loop.h"
#include "base/task.h"
#include "net/service.h"

namespace stripeflow {

// A receiver may delay the acknowledgement of its last segment by 40 ms, so `size` bytes count as
// delivered once no more than this is unacknowledged.
constexpr std::size_t GetAckTolerance(std::size_t size) { return size / 4; }

// Makes a slow link visible to the read flows. Socket buffers accept a whole flow at once, so the
// backlog of such a link would otherwise build up in the kernel, unmeasured and unbounded.
//
// It samples how long sent chunks take to arrive. While most are late, it keeps each chunk's owner
// until the client's host has acknowledged the chunk.
class DeliveryTracker {
 public:
  explicit DeliveryTracker(EventLoop& loop) : loop_(loop) {}

  // Call it right after sending a chunk with `size` bytes of payload. `is_forced` keeps `owner`
  // whatever the samples show.
  void TrackChunk(const SessionPtr& session, std::size_t size, std::shared_ptr<void> owner,
                  bool is_forced);

 private:
  // `offset` is the part of the session's `total_payload_size` that must be delivered.
  Task<> SampleDelivery(SessionPtr session, std::uint64_t offset);
  Task<> KeepUntilDelivered(SessionPtr session, std::uint64_t offset, std::shared_ptr<void> owner);
  Task<bool> CheckDelivered(Session& session, std::uint64_t offset);

  EventLoop& loop_;
  TimePoint next_sample_time_;
  // Rises with each late sample and falls with each timely one.
  int late_score_ = 0;
  TaskScope tasks_;
};

}  // namespace stripeflow
