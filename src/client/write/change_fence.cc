#include "client/write/change_fence.h"

#include <algorithm>

#include "client/connections/server_request.h"
#include "client/size/file_size.h"
#include "protocol/fence_messages.h"

namespace stripeflow::client {
namespace {

Task<Status> FenceHome(Call& call, ServerId home, FenceResult& result, VersionMap& versions) {
  const FenceChangesRequest request{call.file()};
  SF_CO_ASSIGN_OR_RETURN(const FenceChangesReply reply,
                         co_await CallServer(call, home, "fence", request));
  versions[home] = reply.truncate_version;
  // Only a failover can reveal what an earlier incarnation has handed off.
  if (reply.is_disk_absent || reply.has_handed_off || (reply.has_restarted && call.has_parity()))
    result.unfenced_homes.insert(home);
  if (reply.is_disk_absent) result.absent_homes.insert(home);
  co_return Status();
}

}  // namespace

Task<Status> ResolveTruncates(Call& call, VersionMap versions) {
  VersionMap& resolved = call.resolved_truncate_versions();
  const auto is_resolved = [&](const auto& entry) { return entry.second <= resolved[entry.first]; };
  if (std::ranges::all_of(versions, is_resolved)) co_return Status();
  const TruncateStateRequest request{.file = call.file(), .fences = true};
  SF_CO_ASSIGN_OR_RETURN(const TruncateReply state,
                         co_await call.engine().meta.Call(request, call.deadline()));
  call.known_size().Merge(state.last_truncate.revision, 0);
  for (const auto& [home, version] : versions) resolved[home] = std::max(resolved[home], version);
  co_return Status();
}

Task<Status> LoadTruncates(Call& call, VersionMap versions) {
  VersionMap& resolved = call.resolved_truncate_versions();
  std::erase_if(versions, [&](const auto& entry) { return entry.second <= resolved[entry.first]; });
  if (versions.empty()) co_return Status();
  std::vector<ServerId> homes;
  for (const auto& [home, version] : versions) homes.push_back(home);
  SF_CO_RETURN_IF_ERROR(co_await RunFenceChanges(call, homes));
  TaskGroup queries(call.loop());
  for (const ServerId home : homes) queries.Spawn(ApplyTruncates(call, home, /*revision=*/0));
  SF_CO_RETURN_IF_ERROR(co_await queries.Wait());
  for (const auto& [home, version] : versions) resolved[home] = std::max(resolved[home], version);
  co_return Status();
}

Task<Result<FenceResult>> RunFenceChanges(Call& call, std::vector<ServerId> homes) {
  SF_CO_RETURN_IF_ERROR(co_await call.servers().LoadView(call.deadline()));
  FenceResult result;
  VersionMap versions;
  TaskGroup fences(call.loop());
  for (const ServerId home : homes) fences.Spawn(FenceHome(call, home, result, versions));
  SF_CO_RETURN_IF_ERROR(co_await fences.Wait());
  SF_CO_RETURN_IF_ERROR(co_await ResolveTruncates(call, std::move(versions)));
  co_return result;
}

}  // namespace stripeflow::client
