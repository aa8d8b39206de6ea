#include "fuse/jobs/load_reporter.h"

#include "base/run_on_executor.h"
#include "fuse/mount.h"

namespace stripeflow::mount {
namespace {

// A report that fails is dropped.
constexpr Duration kReportTimeout = 2s;

}  // namespace

void IdentifyCaller(Shard& shard, const fuse_ctx& caller) {
  LoadRecorder& recorder = shard.mount().loads();
  if (!recorder.QueueCaller(caller)) return;
  shard.Post([&] { shard.executor().Run([&] { recorder.IdentifyQueuedCallers(); }, [] {}); });
}

Task<> ReportLoadPeriodically(Shard& shard) {
  EventLoop& loop = shard.loop();
  ReportLoadRequest report;
  loop.FillSecureRandom(std::as_writable_bytes(std::span(&report.mount_id, 1)));
  const auto take_loads = [&recorder = shard.mount().loads()] { return recorder.TakeLoads(); };
  for (TimePoint start_time = loop.Now();;) {
    co_await SleepFor(loop, kLoadReportInterval);
    report.duration_ms = (loop.Now() - start_time) / 1ms;
    start_time = loop.Now();
    report.loads = co_await RunOnExecutor(loop, shard.executor(), take_loads);
    if (report.loads.empty()) continue;
    std::ignore = co_await shard.link().meta().Call(report, loop.Now() + kReportTimeout);
  }
}

}  // namespace stripeflow::mount
