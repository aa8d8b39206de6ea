#include "client/straggler_watch.h"

#include <algorithm>

#include "client/server_request.h"

namespace stripeflow::client {
namespace {

constexpr Duration kMinCheckInterval = 25ms;
constexpr Duration kMaxCheckInterval = 1s;
constexpr Duration kMinOverdueTime = 100ms;
constexpr std::size_t kMinSampleCount = 5;

// A process whose calls touch few servers has nothing to compare the home with.
void SampleOtherServers(Call& call, const WatchedFlow& flow) {
  const std::vector<ServerId>& servers = call.layout().servers;
  const std::size_t sample_count = std::min(kMinSampleCount, servers.size());
  if (flow.stragglers.server_count() >= sample_count) return;
  const std::size_t first_index = call.loop().GenerateRandom() % servers.size();
  for (std::size_t index = first_index; index < first_index + sample_count; ++index) {
    call.servers().GetLink(servers[index % servers.size()]).StartProbe();
  }
}

}  // namespace

Task<std::optional<Status>> RunUnlessSlow(Call& call, WatchedFlow flow, Task<Status> task) {
  EventLoop& loop = call.loop();
  ServerLink& link = call.servers().GetLink(flow.home);
  if (flow.stragglers.IsSlow(flow.home)) {
    // All clients regulate this queue together, which works only with a current report.
    const ServerRequest request(call, flow.home, "probe");
    co_await link.Probe();
    if (flow.stragglers.ShouldBypass(flow.home, flow.size)) co_return std::nullopt;
  }
  const TimePoint start_time = loop.Now();
  RunningTask<Status> running(loop, std::move(task));
  for (Duration elapsed{};;) {
    const Duration interval = std::clamp(elapsed / 2, kMinCheckInterval, kMaxCheckInterval);
    const bool is_done = co_await running.WaitUntil(loop.Now() + interval);
    if (is_done) co_return running.TakeResult();
    elapsed = loop.Now() - start_time;
    const bool is_overdue = elapsed > 2 * flow.stragglers.GetMedianDelay() + kMinOverdueTime;
    if ((is_overdue || !flow.has_progress) && flow.stragglers.ShouldBypass(flow.home, flow.size)) {
      co_return std::nullopt;
    }
    if (is_overdue && link.CheckResponsive()) link.StartProbe();
    if (elapsed > kMinOverdueTime) SampleOtherServers(call, flow);
  }
}

}  // namespace stripeflow::client
