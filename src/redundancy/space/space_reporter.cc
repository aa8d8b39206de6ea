#include "redundancy/space/space_reporter.h"

#include "protocol/status_messages.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxSampleCount = 16;
constexpr Duration kStatusTimeout = kIndexCallTimeout;
// With a mean free space below this fraction of the capacity, all servers are full, and their free
// space differs by a few records. Leaving some out would narrow a new file for its whole lifetime,
// although the next deletion frees space on all of them.
constexpr double kMinMeanFreeFraction = 0.02;
// The same for the start of a shortage. Parity makes equal disks differ by a few percent.
constexpr double kMinInitialMeanFreeFraction = 0.1;
// A server reports a shortage after this many consecutive samples, between which it has freed less
// than this fraction of its capacity.
constexpr int kMinShortSampleCount = 4;
constexpr double kMinFreedFraction = 0.002;
// On a shared file system the capacity varies, and each report changes the cluster view.
constexpr double kMinCapacityChange = 1.0 / 32;

// Until then, the bandwidth of all servers matters more than an even fill.
bool IsNearlyFull(const SpaceStatus& space) {
  return space.available_bytes < space.capacity_bytes / 4;
}

}  // namespace

// A server that stays near this fraction of the mean fills up together with the others.
bool IsShortOfSpace(const SpaceStatus& space, std::uint64_t mean_available_bytes, bool was_short) {
  const double min_fraction = was_short ? kMinMeanFreeFraction : kMinInitialMeanFreeFraction;
  return IsNearlyFull(space) && mean_available_bytes >= min_fraction * space.capacity_bytes &&
         space.available_bytes < mean_available_bytes * (was_short ? 0.7 : 0.6);
}

SpaceReporter::SpaceReporter(RedundancyContext& context) : context_(context) {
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
    const StoreStatistics statistics = context_.store.GetStatistics();
    const SpaceStatus space{.capacity_bytes = statistics.capacity_bytes,
                            .available_bytes = statistics.available_bytes};
    std::uint64_t mean_bytes = 0;
    if (IsNearlyFull(space)) mean_bytes = co_await FetchMeanAvailableBytes(space.available_bytes);
    const ServerInfo* self = context_.peers.view().FindServer(context_.server_id());
    if (self == nullptr) continue;
    const bool is_short = IsShortOfSpace(space, mean_bytes, self->is_short_of_space);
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

Task<std::uint64_t> SpaceReporter::FetchMeanAvailableBytes(std::uint64_t own_available_bytes) {
  std::vector<ServerId> peers;
  for (const ServerInfo& server : context_.peers.view().servers) {
    if (server.HasLiveDisk() && !server.is_draining && server.id != context_.server_id())
      peers.push_back(server.id);
  }
  const std::size_t sample_count = std::min(peers.size(), kMaxSampleCount);
  std::uint64_t total_bytes = own_available_bytes;
  std::size_t reply_count = 1;
  const auto add_peer = [&](std::size_t index) -> Task<> {
    const StatusRequest request;
    const ServerId peer =
        peers[(index * peers.size() / sample_count + context_.server_id()) % peers.size()];
    const Result<ServerStatus> status = co_await context_.peers.Call(peer, request, kStatusTimeout);
    if (!status.ok()) co_return;
    total_bytes += status->space.available_bytes;
    ++reply_count;
  };
  co_await ForEachConcurrently(sample_count, kMaxSampleCount, add_peer);
  co_return total_bytes / reply_count;
}

}  // namespace stripeflow
