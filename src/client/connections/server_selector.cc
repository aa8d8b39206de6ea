#include "client/connections/server_selector.h"

#include <algorithm>

#include "client/connections/server_request.h"
#include "protocol/shard_map.h"

namespace stripeflow::client {
namespace {

constexpr Duration kMinProbeTimeout = 100ms;
// A server whose disk hangs still answers probes.
constexpr Duration kMinHangTime = 2s;

}  // namespace

std::vector<ServerId> ListPreferredServers(Call& call) {
  std::vector<ServerId> servers = call.layout().servers;
  std::erase_if(servers, [&](ServerId server) { return !call.servers().IsPreferred(server); });
  return servers;
}

std::size_t GetMaxMemberCount(Call& call, const std::vector<ServerId>& preferred) {
  const Placement& placement = call.GetPlacement();
  const std::size_t domain_count = placement.CountDomains(call.layout().servers);
  const std::size_t parity_count = call.GetParityCount();
  std::size_t usable_count = placement.CountDomains(preferred);
  // Otherwise the disks beside a slow or absent one would be its only delegates.
  if (usable_count == domain_count && preferred.size() < call.layout().servers.size() &&
      domain_count > parity_count + 2)
    --usable_count;
  // When most domains seem to be in trouble, smaller groups would only add to the load.
  // A deleted file may have no domain left.
  usable_count = std::max({usable_count, domain_count / 2 + 1, parity_count + 1});
  return std::min(usable_count - parity_count, kMaxGroupMemberCount);
}

std::vector<ServerId> ExcludeServers(std::vector<ServerId> servers,
                                     std::vector<ServerId> excluded) {
  std::ranges::sort(excluded);
  std::erase_if(servers,
                [&](ServerId server) { return std::ranges::binary_search(excluded, server); });
  return servers;
}

ServerId ChooseServer(Call& call, const std::vector<ServerId>& candidates) {
  if (candidates.empty()) return kNoServer;
  const ServerId first = candidates[call.loop().GenerateRandom() % candidates.size()];
  const ServerId second = candidates[call.loop().GenerateRandom() % candidates.size()];
  const LoadTable& loads = call.servers().write_loads();
  return loads.GetQueueDelay(second) < loads.GetQueueDelay(first) ? second : first;
}

std::vector<ServerId> ExcludeOverfull(Call& call, std::vector<ServerId> servers) {
  const LoadTable& loads = call.servers().write_loads();
  std::erase_if(servers, [&](ServerId server) { return loads.IsOverfull(server); });
  return servers;
}

ServerId ChooseServerWithRoom(Call& call, const std::vector<ServerId>& candidates) {
  LoadTable& loads = call.servers().write_loads();
  loads.CountChoice();
  if (!loads.HasOverfullServer()) return ChooseServer(call, candidates);
  const std::vector<ServerId> with_room = ExcludeOverfull(call, candidates);
  return ChooseServer(call, with_room.empty() ? candidates : with_room);
}

bool RecordIfOverfull(Call& call, ServerId server, const Status& error,
                      std::uint64_t choice_count) {
  LoadTable& loads = call.servers().write_loads();
  if (error.code() != kBypassedError || loads.IsSlow(server)) return false;
  loads.MarkOverfull(server, choice_count);
  return true;
}

TimePoint FailoverWatch::StartProbe() {
  initial_reply_count_ = link_.reply_count();
  link_.StartProbe();
  return call_.loop().Now() + kMinProbeTimeout + interval_ / 2;
}

Status FailoverWatch::CheckServer() {
  const Duration elapsed = call_.loop().Now() - start_time_;
  if (link_.reply_count() == initial_reply_count_) {
    link_.MarkUnresponsive();
  } else if (!loads_.IsSlow(link_.id())) {
    if (elapsed < kMinHangTime + 8 * interval_) return {};
    loads_.MarkStalled(link_.id());
  }
  return MakeError(kRetryError, "no answer from server {} within {} ms", link_.id(), elapsed / 1ms);
}

std::vector<ServerId> ServerSelector::ListPreferred(const std::vector<ServerId>& excluded) const {
  return ExcludeServers(ExcludeServers(ListPreferredServers(call_), excluded), failed_servers_);
}

Task<Result<ServerId>> ServerSelector::ChooseFallback(std::vector<ServerId> excluded) {
  SF_CO_RETURN_IF_ERROR(
      CheckEnoughServersRemain(*call_.engine().meta.cached_view(), call_.file(), call_.layout()));
  const std::vector<ServerId> eligible = ExcludeServers(call_.layout().servers, excluded);
  std::vector<ServerId> untried = ExcludeServers(eligible, failed_servers_);
  if (untried.empty()) {
    const Status full_disk_error = std::exchange(full_disk_error_, {});
    const bool has_rebuilt_server = std::exchange(has_rebuilt_server_, false);
    if (!std::exchange(has_transient_failure_, false)) {
      if (!full_disk_error.ok()) co_return full_disk_error;
      if (!has_rebuilt_server) co_return last_error_;
    }
    co_await SleepFor(call_.loop(), ComputeBackoff(call_.loop(), round_count_++));
    failed_servers_.clear();
    untried = eligible;
  }
  co_return ChooseServer(call_, untried);
}

FailoverWatch ServerSelector::MakeWatch(ServerId server) const {
  ServerPool& servers = call_.servers();
  return {call_, server, servers.write_loads(),
          servers.GetCommitTimeout() * (1 << std::min(timeout_count_, 10))};
}

Status ServerSelector::RecordFailure(ServerId server, const Status& error) {
  const bool is_transient =
      IsTransientError(error) || error.code() == kBypassedError || error.code() == kNoDiskError;
  const bool is_disk_error = error.code() == ENOSPC || error.code() == EIO;
  if (!is_transient && !is_disk_error) return error;
  failed_servers_.push_back(server);
  last_error_ = error;
  call_.RecordFailover(error);
  const ServerInfo* info = call_.engine().meta.cached_view()->FindServer(server);
  // An absent spare may have been absent since before the file's creation.
  const Layout& layout = call_.layout();
  const bool is_spare =
      std::ranges::count(std::span(layout.servers).subspan(layout.stripe_count), server) != 0;
  const bool is_rebuilt =
      error.code() == kNoDiskError && (is_spare || (info != nullptr && info->shard.is_rebuilt));
  has_rebuilt_server_ |= is_rebuilt;
  has_transient_failure_ |= is_transient && !is_rebuilt;
  if (error.code() == ENOSPC) full_disk_error_ = error;
  if (error.code() == kRetryError) ++timeout_count_;
  return {};
}

}  // namespace stripeflow::client
