#include "client/size/truncate_versions.h"

#include <algorithm>

#include "client/connections/server_request.h"

namespace stripeflow::client {
namespace {

constexpr std::uint32_t kMinWriteHoldMs = 4;

Task<Status> FetchGrant(Call& call, ServerId server, TruncateVersionRequest request,
                        TruncateGrant& grant) {
  SF_CO_ASSIGN_OR_RETURN(grant, co_await CallServer(call, server, "truncate version", request));
  call.file_clock().ObserveTime(grant.write_time_ns);
  co_return Status();
}

Task<Result<std::vector<TruncateGrant>>> FetchGrants(Call& call, TruncateVersionRequest request) {
  const std::vector<ServerId>& servers = call.layout().servers;
  std::vector<TruncateGrant> grants(servers.size());
  TaskGroup fetches(call.loop());
  for (std::size_t index = 0; index < servers.size(); ++index) {
    fetches.Spawn(FetchGrant(call, servers[index], request, grants[index]));
  }
  SF_CO_RETURN_IF_ERROR(co_await fetches.Wait());
  co_return grants;
}

Status CheckTruncateCount(const TruncateRequest& request,
                          const std::vector<TruncateGrant>& grants) {
  const std::size_t count =
      std::ranges::max(grants, {}, &TruncateGrant::smaller_truncate_count).smaller_truncate_count;
  const std::size_t limit = GetMaxTruncateCount(grants.size());
  if (request.hides_nothing || count < limit) return {};
  return MakeError(
      ENOSPC,
      "the file keeps truncate_count={} truncates below size={} that may hide data, and "
      "the limit is {}: truncate it to a smaller size, or replace it with a copy",
      count, request.size, limit);
}

}  // namespace

std::uint32_t IncreaseWriteHold(std::uint32_t write_hold_ms) {
  return std::clamp(2 * write_hold_ms, kMinWriteHoldMs, kMaxWriteHoldMs);
}

// The second round shows that no write got a version since the first. The hold serves only
// progress, and the first attempt has none, so that waiting for a paused server delays no write.
Task<Status> FetchTruncateVersions(Call& call, TruncateRequest& request,
                                   std::uint32_t& write_hold_ms) {
  for (;; write_hold_ms = IncreaseWriteHold(write_hold_ms)) {
    const TruncateVersionRequest first_request{call.file(), write_hold_ms, request.size,
                                               request.expected_revision};
    SF_CO_ASSIGN_OR_RETURN(const auto grants, co_await FetchGrants(call, first_request));
    request.hides_nothing = std::ranges::all_of(grants, &TruncateGrant::hides_nothing);
    SF_CO_RETURN_IF_ERROR(CheckTruncateCount(request, grants));
    std::vector<Version>& versions = request.versions;
    versions.resize(grants.size());
    std::ranges::transform(grants, versions.begin(), &TruncateGrant::version);
    if (versions.size() == 1) co_return Status();
    const TruncateVersionRequest second_request{call.file()};
    SF_CO_ASSIGN_OR_RETURN(const auto later_grants, co_await FetchGrants(call, second_request));
    const auto is_current = [](Version version, const TruncateGrant& later_grant) {
      return later_grant.last_write_version <= version;
    };
    if (std::ranges::equal(versions, later_grants, is_current)) co_return Status();
  }
}

}  // namespace stripeflow::client
