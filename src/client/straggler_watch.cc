#include "client/straggler_watch.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace stripeflow::client {
namespace {

constexpr Duration kMinCheckInterval = 25ms;
// The reports that one check requests are still current at the next.
constexpr Duration kMaxCheckInterval = StragglerDetector::kMaxReportAge * 4 / 5;
constexpr Duration kMinOverdueTime = 100ms;
constexpr Duration kMaxReportInterval = 2s;

// A check wakes the process, so checks are rare while long queues are normal.
Duration GetCheckInterval(const WatchedFlow& flow, Duration elapsed) {
  const Duration normal_delay =
      flow.stragglers.IsSlow(flow.home) ? Duration() : flow.stragglers.GetMedianDelay();
  return std::clamp(std::max(elapsed, normal_delay) / 2, kMinCheckInterval, kMaxCheckInterval);
}

// Asks the home for a new report, and other servers if too few have reported recently.
void RequestReports(Call& call, const WatchedFlow& flow) {
  ServerLink& home = call.servers().GetLink(flow.home);
  if (home.CheckResponsive()) home.StartProbe();
  const std::vector<ServerId>& servers = call.layout().servers;
  // One more than needed, because a server may be down.
  const std::size_t count = std::min(StragglerDetector::kSampleSize + 1, servers.size());
  if (flow.stragglers.HasCurrentMedian() && flow.stragglers.server_count() >= count) return;
  const std::size_t first_index = call.loop().GenerateRandom() % servers.size();
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    ServerLink& link = call.servers().GetLink(servers[index % servers.size()]);
    if (link.CheckResponsive()) link.StartProbe();
  }
}

}  // namespace

Task<Status> RunUnlessSlow(Call& call, WatchedFlow flow, Task<Status> task) {
  EventLoop& loop = call.loop();
  ++flow.slice_flows.started_count;
  const ScopeExit count_flow([&flow] { ++flow.slice_flows.finished_count; });
  const TimePoint start_time = loop.Now();
  RunningTask<Status> running(loop, std::move(task));
  TimePoint next_report_time = start_time;
  for (Duration elapsed{};;) {
    const bool is_done = co_await running.WaitUntil(loop.Now() + GetCheckInterval(flow, elapsed));
    elapsed = loop.Now() - start_time;
    if (is_done) {
      flow.stragglers.RecordFlowTime(flow.home, elapsed);
      co_return running.TakeResult();
    }
    const bool is_overdue = elapsed > 2 * flow.stragglers.GetMedianDelay() + kMinOverdueTime;
    const bool is_slow = flow.stragglers.IsSlow(flow.home);
    if (is_slow && (is_overdue ||
                    (!flow.has_progress && flow.stragglers.ShouldBypass(flow.home, flow.size)))) {
      co_return Status(kBypassedError, "the home is slow");
    }
    // Thousands of flows can wait at one healthy server, and their probes would make it slow.
    if (loop.Now() < next_report_time || !flow.stragglers.NeedsReport(flow.home, elapsed)) continue;
    // The median is uninformative once the other flows have stopped reporting, and in a process
    // that knows hardly any other server.
    const bool lacks_reports = elapsed > kMinOverdueTime && (flow.slice_flows.IsNearlyFinished() ||
                                                             flow.stragglers.server_count() < 3);
    if (is_overdue || lacks_reports || (!is_slow && flow.stragglers.IsSuspect(flow.home))) {
      next_report_time = loop.Now() + std::min(elapsed / 2, kMaxReportInterval);
      RequestReports(call, flow);
    }
  }
}

}  // namespace stripeflow::client
