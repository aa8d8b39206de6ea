#include "meta_client/home_service.h"

#include "protocol/format_messages.h"

namespace stripeflow {
namespace {

constexpr Duration kMaxFastLatency = 50ms;
constexpr std::size_t kMinSlowCallCount = 64;
// Only one in this many checks looks for a faster service, so that the clients do not move
// together.
constexpr std::uint64_t kSearchPeriod = 2;
constexpr int kMinSpeedupFactor = 2;
constexpr Duration kProbeTimeout = 20s;
constexpr Duration kMaxMoveInterval = 1min;
constexpr int kMoveIntervalFactor = 4;

}  // namespace

void HomeService::NoteCall(Duration latency) {
  if (latency > kMaxFastLatency) ++slow_call_count_;
  const std::size_t index = failover_.preferred_index();
  const bool is_slow = slow_call_count_ >= kMinSlowCallCount && channels_.size() > 1;
  if ((index == home_index_ && !is_slow) || check_.size() != 0 || loop_.Now() < next_check_time_)
    return;
  slow_call_count_ = 0;
  next_check_time_ = loop_.Now() + kMinCheckInterval;
  if (is_slow && loop_.GenerateRandom() % kSearchPeriod == 0) {
    const std::size_t distance = 1 + loop_.GenerateRandom() % (channels_.size() - 1);
    check_.Spawn(MoveIfFaster((index + distance) % channels_.size()));
  } else if (index != home_index_) {
    check_.Spawn(MoveIfFaster(home_index_));
  }
}

Task<> HomeService::MoveIfFaster(std::size_t index) {
  Task<Duration> measurement = MeasureLatency(failover_.preferred_index());
  measurement.Start();
  const Duration latency = co_await MeasureLatency(index);
  const Duration current_latency = co_await measurement;
  const bool is_faster =
      index == home_index_
          ? latency <= kMaxFastLatency || latency < current_latency
          : current_latency > std::max(kMaxFastLatency, kMinSpeedupFactor * latency);
  if (!is_faster) co_return;
  failover_.PreferForLaterCalls(index);
  const bool is_repeated = loop_.Now() < move_time_ + 2 * kMaxMoveInterval;
  move_interval_ = is_repeated ? std::min(kMoveIntervalFactor * move_interval_, kMaxMoveInterval)
                               : kMinCheckInterval;
  move_time_ = loop_.Now();
  next_check_time_ = move_time_ + move_interval_;
}

Task<Duration> HomeService::MeasureLatency(std::size_t index) {
  const TimePoint start_time = loop_.Now();
  const ActivateFormatRequest request{.version = 0};  // Below every active version.
  const Result<EmptyReply> reply =
      co_await channels_[index]->Call(request, start_time + kProbeTimeout);
  co_return reply.ok() ? loop_.Now() - start_time : kProbeTimeout;
}

}  // namespace stripeflow
