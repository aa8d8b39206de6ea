#include "net/connection_watchdog.h"

#include <algorithm>

#include "base/async.h"

namespace stripeflow {
namespace {

// Requests behind the probe do not count: the peer's kernel acknowledges them even if no reply can
// arrive.
std::uint64_t GetMovedSize(const Channel& channel, std::uint64_t probe_end) {
  const Channel::Progress progress = channel.GetProgress();
  return progress.received_size + std::min(progress.delivered_size, probe_end);
}

// A refusal is as conclusive as a success, so the outcome is not needed.
Task<> RunTrialConnection(const Channel& channel) {
  const std::unique_ptr<Channel> trial = channel.Clone();
  [[maybe_unused]] const auto identity = co_await trial->WaitUntilConnected(TimePoint::max());
}

}  // namespace

Task<> DisconnectIfDead(Channel& channel, Duration stall_time) {
  EventLoop& loop = channel.loop();
  const Duration grace_period = stall_time / 4;
  // Until it has received a byte, the channel repeats its connection attempts by itself.
  while (channel.GetProgress().received_size == 0) co_await SleepFor(loop, grace_period);
  const std::uint64_t probe_end = channel.GetProgress().queued_size;
  co_await SleepFor(loop, grace_period);
  for (;;) {
    const std::uint64_t moved_size = GetMovedSize(channel, probe_end);
    co_await SleepFor(loop, stall_time - grace_period);
    if (GetMovedSize(channel, probe_end) != moved_size) continue;
    co_await RunTrialConnection(channel);
    co_await SleepFor(loop, grace_period);
    if (GetMovedSize(channel, probe_end) == moved_size) break;
  }
  channel.DisconnectStalled("no reply to a probe");
}

}  // namespace stripeflow
