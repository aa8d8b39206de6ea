#include "redundancy/space/space_reporter.h"

namespace stripeflow {
namespace {

// A server reports a shortage after this many consecutive samples, between which it has freed less
// than this fraction of its capacity.
constexpr int kMinShortSampleCount = 4;
constexpr double kMinFreedFraction = 0.002;
// On a shared file system the capacity varies, and each report changes the cluster view.
constexpr double kMinCapacityChange = 1.0 / 32;

}  // namespace

SpaceReporter::SpaceReporter(RedundancyContext& context, PeerSpace& peer_space)
    : context_(context), peer_space_(peer_space) {
  if (!context.IsActing()) tasks_.Spawn(Run());
}

Task<> SpaceReporter::Run() {
  // Each change of the view outdates the reservations of the creates in progress, so a new server
  // reports its capacity together with its registration.
  if (const ServerInfo* self = context_.peers.view().FindServer(context_.server_id()))
    co_await ReportChanges(*self, self->is_short_of_space);
  int short_count = 0;
  for (std::uint64_t previous_bytes = 0;;) {
    co_await SleepFor(context_.loop, kHeartbeatInterval);
    const StoreStatistics space = context_.store.GetStatistics();
    const bool is_short = co_await peer_space_.CheckShortage();
    const ServerInfo* self = context_.peers.view().FindServer(context_.server_id());
    if (self == nullptr) continue;
    // The peers may have freed a deleted or truncated file a little earlier than this server, and
    // the file that replaces it would then be narrow for its whole lifetime.
    const bool is_freeing =
        space.available_bytes > previous_bytes + kMinFreedFraction * space.capacity_bytes;
    previous_bytes = space.available_bytes;
    short_count = is_short && !is_freeing ? short_count + 1 : 0;
    co_await ReportChanges(
        *self, is_short && (self->is_short_of_space || short_count >= kMinShortSampleCount));
  }
}

Task<> SpaceReporter::ReportChanges(const ServerInfo& self, bool is_short_of_space) {
  const StoreStatistics statistics = context_.store.GetStatistics();
  const ReportSpaceRequest request{self.id, is_short_of_space,
                                   statistics.capacity_bytes + statistics.withheld_bytes};
  // Only the rebuild reserve uses the capacities.
  const bool has_new_capacity = statistics.withheld_bytes != 0 &&
                                std::abs(1.0 * request.capacity_bytes - self.capacity_bytes) >
                                    kMinCapacityChange * self.capacity_bytes;
  if (request.is_short_of_space == self.is_short_of_space && !has_new_capacity) co_return;
  // After a failure, the next round tries again.
  std::ignore = co_await context_.meta.Call(request, context_.loop.Now() + kMetaCallTimeout);
}

}  // namespace stripeflow
