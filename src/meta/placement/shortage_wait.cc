#include "meta/placement/shortage_wait.h"

namespace stripeflow::meta {
namespace {

// A server gets an event with its next heartbeat, and compares its space with the one after that.
constexpr Duration kWaitDuration = 4 * kHeartbeatInterval;
// After a wait that has not ended the shortage, so that steady deletions delay few creates.
constexpr Duration kPauseDuration = 30s;

bool IsShort(const ClusterView& view, ServerId id) {
  const ServerInfo* server = view.FindServer(id);
  return server != nullptr && server->HasLiveDisk() && server->is_short_of_space;
}

// An event has only the server set. That of a file from during the shortage ends with the servers
// that are short of space or absent.
bool MayHaveStripesOnShortServer(const ClusterView& view, const std::vector<ServerId>& servers) {
  const auto is_short = [&](ServerId id) { return IsShort(view, id); };
  const auto first = std::ranges::find_if(servers, is_short);
  if (first == servers.end()) return false;
  return first == servers.begin() || std::any_of(first, servers.end(), [&](ServerId id) {
           return !is_short(id) && !view.IsActing(id);
         });
}

}  // namespace

Task<Status> ShortageWait::CheckLayout(const ClusterView& view, const Layout& layout) {
  const auto is_short = [&](ServerId id) { return IsShort(view, id); };
  if (std::ranges::none_of(view.servers, &ServerInfo::is_short_of_space)) {
    end_time_.reset();
    co_return Status();
  }
  if (std::ranges::any_of(std::span(layout.servers).first(layout.stripe_count), is_short))
    co_return Status();
  if (!end_time_ || clock_.Now() >= *end_time_ + kPauseDuration) {
    const auto frees_space = [&](const EventRecord& event) {
      return MayHaveStripesOnShortServer(view, event.servers);
    };
    SF_CO_ASSIGN_OR_RETURN(const Revision revision, co_await events_.LoadTail());
    const std::optional<TimePoint> event_time = events_.FindLatestEvent(
        std::exchange(checked_revision_, revision), clock_.Now() - kWaitDuration, frees_space);
    if (event_time) end_time_ = *event_time + kWaitDuration;
  }
  if (!end_time_ || clock_.Now() >= *end_time_) co_return Status();
  co_return MakeError(kMetaUnavailableError,
                      "a new file waits for servers that are short of space to apply a deletion");
}

}  // namespace stripeflow::meta
