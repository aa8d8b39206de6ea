#include "redundancy/reconciler/start_versions.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentCallCount = 8;

}  // namespace

StartVersions::StartVersions(RedundancyContext& context) : context_(context) {
  context.HandleCalls(*this, &StartVersions::HandleLastVersion);
  if (context.settings.redundancy == Redundancy::kParity && context.options.incarnation > 1)
    tasks_.Spawn(FetchVersionsPeriodically());
}

bool StartVersions::IsIssuedAfterStart(const FragmentKey& key) const {
  if (context_.options.incarnation == 1) return true;
  const auto found = versions_.find(key.home);
  return found != versions_.end() && key.version > found->second;
}

Task<Result<LastVersionReply>> StartVersions::HandleLastVersion(LastVersionRequest /*request*/) {
  co_return LastVersionReply{context_.host.GetLastVersion()};
}

Task<> StartVersions::FetchVersionsPeriodically() {
  while (true) {
    co_await SleepFor(context_.loop, kHeartbeatInterval);
    std::vector<ServerId> homes = context_.peers.ListLinkedIds(context_.server_id());
    std::erase_if(homes, [this](ServerId home) {
      return home == context_.server_id() || versions_.contains(home) ||
             !context_.peers.IsLive(home);
    });
    const auto fetch_version = [&](std::size_t index) { return FetchVersion(homes[index]); };
    co_await ForEachConcurrently(homes.size(), kConcurrentCallCount, fetch_version);
  }
}

Task<> StartVersions::FetchVersion(ServerId home) {
  const LastVersionRequest request;
  const Result<LastVersionReply> reply =
      co_await context_.peers.Call(home, request, kIndexCallTimeout);
  if (reply.ok()) versions_.emplace(home, reply->version);
}

}  // namespace stripeflow
