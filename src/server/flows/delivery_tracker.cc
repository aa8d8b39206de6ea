#include "server/flows/delivery_tracker.h"

#include <algorithm>

#include "base/async.h"

namespace stripeflow {
namespace {

constexpr Duration kSampleInterval = 25ms;
constexpr Duration kMaxDeliveryTime = 100ms;
constexpr int kMaxLateScore = 4;
constexpr Duration kMinPollInterval = 2ms;

}  // namespace

void DeliveryTracker::TrackChunk(const SessionPtr& session, std::size_t size,
                                 std::shared_ptr<void> owner, bool is_forced) {
  if (size == 0) return;
  const std::uint64_t offset = session->total_payload_size() - GetAckTolerance(size);
  if (const TimePoint now = loop_.Now(); now >= next_sample_time_) {
    next_sample_time_ = now + kSampleInterval;
    tasks_.Spawn(SampleDelivery(session, offset));
  }
  if (is_forced || 2 * late_score_ >= kMaxLateScore) {
    tasks_.Spawn(KeepUntilDelivered(session, offset, std::move(owner)));
  }
}

Task<> DeliveryTracker::SampleDelivery(SessionPtr session, std::uint64_t offset) {
  co_await SleepFor(loop_, kMaxDeliveryTime);
  const bool is_delivered = co_await CheckDelivered(*session, offset);
  late_score_ = std::clamp(late_score_ + (is_delivered ? -1 : 1), 0, kMaxLateScore);
}

Task<> DeliveryTracker::KeepUntilDelivered(SessionPtr session, std::uint64_t offset,
                                           std::shared_ptr<void> owner) {
  const TimePoint start_time = loop_.Now();
  for (bool is_delivered = false; !is_delivered;) {
    const Duration interval =
        std::clamp((loop_.Now() - start_time) / 4, kMinPollInterval, kMaxDeliveryTime);
    co_await SleepFor(loop_, interval);
    is_delivered = co_await CheckDelivered(*session, offset);
  }
  owner.reset();
}

Task<bool> DeliveryTracker::CheckDelivered(Session& session, std::uint64_t offset) {
  const std::uint64_t later_size = session.total_payload_size() - offset;
  const Promise<std::size_t> undelivered_size(loop_);
  session.MeasureUndeliveredSize(
      [undelivered_size](std::size_t size) { undelivered_size.Set(size); });
  const std::size_t size = co_await undelivered_size.Wait();
  co_return size <= later_size;
}

}  // namespace stripeflow
