#include "client/size/truncate_versions.h"

#include <algorithm>

#include "client/connections/server_request.h"

namespace stripeflow::client {
namespace {

constexpr std::uint32_t kMinWriteHoldMs = 4;

Task<Status> FetchGrant(Call& call, ServerId server, std::uint32_t write_hold_ms,
                        TruncateGrant& grant) {
  const TruncateVersionRequest request{call.file(), write_hold_ms};
  SF_CO_ASSIGN_OR_RETURN(grant, co_await CallServer(call, server, "truncate version", request));
  co_return Status();
}

Task<Result<std::vector<TruncateGrant>>> FetchGrants(Call& call, std::uint32_t write_hold_ms) {
  const std::vector<ServerId>& servers = call.layout().servers;
  std::vector<TruncateGrant> grants(servers.size());
  TaskGroup fetches(call.loop());
  for (std::size_t index = 0; index < servers.size(); ++index) {
    fetches.Spawn(FetchGrant(call, servers[index], write_hold_ms, grants[index]));
  }
  SF_CO_RETURN_IF_ERROR(co_await fetches.Wait());
  co_return grants;
}

}  // namespace

std::uint32_t IncreaseWriteHold(std::uint32_t write_hold_ms) {
  return std::clamp(2 * write_hold_ms, kMinWriteHoldMs, kMaxWriteHoldMs);
}

// The second round shows that no write got a version since the first. The hold serves only
// progress, and the first attempt has none, so that waiting for a paused server delays no write.
Task<Result<std::vector<Version>>> FetchTruncateVersions(Call& call, std::uint32_t& write_hold_ms) {
  for (;; write_hold_ms = IncreaseWriteHold(write_hold_ms)) {
    SF_CO_ASSIGN_OR_RETURN(const auto grants, co_await FetchGrants(call, write_hold_ms));
    std::vector<Version> versions(grants.size());
    std::ranges::transform(grants, versions.begin(), &TruncateGrant::version);
    if (versions.size() == 1) co_return versions;
    SF_CO_ASSIGN_OR_RETURN(const auto later_grants,
                           co_await FetchGrants(call, /*write_hold_ms=*/0));
    const auto is_current = [](Version version, const TruncateGrant& later_grant) {
      return later_grant.last_write_version <= version;
    };
    if (std::ranges::equal(versions, later_grants, is_current)) co_return versions;
  }
}

}  // namespace stripeflow::client
