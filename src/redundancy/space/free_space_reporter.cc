#include "redundancy/space/free_space_reporter.h"

#include <cmath>

#include "protocol/meta_placement_messages.h"

namespace stripeflow {

FreeSpaceReporter::FreeSpaceReporter(RedundancyContext& context) : context_(context) {
  if (!context.IsActing()) tasks_.Spawn(Run());
}

Task<> FreeSpaceReporter::Run() {
  for (std::optional<std::uint64_t> reported_bytes;;) {
    co_await SleepFor(context_.loop, kHeartbeatInterval);
    const StoreStatistics statistics = context_.store.GetStatistics();
    if (reported_bytes && std::abs(1.0 * statistics.available_bytes - *reported_bytes) <=
                              kFreeSpaceResolution * statistics.capacity_bytes) {
      continue;
    }
    const ReportFreeSpaceRequest request{context_.server_id(),
                                         {statistics.capacity_bytes, statistics.available_bytes}};
    const auto reply = co_await context_.meta.Call(request, context_.loop.Now() + kMetaCallTimeout);
    if (reply.ok()) reported_bytes = statistics.available_bytes;
  }
}

}  // namespace stripeflow
