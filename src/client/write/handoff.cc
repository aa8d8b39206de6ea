#include "client/write/handoff.h"

#include "client/connections/server_selector.h"
#include "client/write/fragment_writer.h"
#include "protocol/shard_map.h"

namespace stripeflow::client {
namespace {

// The delegates that are tried for one fragment.
constexpr int kMaxDelegateCount = 4;
// Those that answer Bypass cost only a round trip, and the home may have no room either.
constexpr int kMaxRefusalCount = 12;

// A delegate outside the fragment's group keeps that group whole; otherwise it is split later.
ServerId ChooseDelegate(Call& call, const PendingFragment& fragment) {
  const ServerId home = fragment.member.fragment.home;
  const std::vector<ServerId> preferred = ListPreferredServers(call);
  if (!call.has_parity()) return ChooseServerWithRoom(call, ExcludeServers(preferred, {home}));
  const Placement& placement = call.GetPlacement();
  const std::vector<ServerId> candidates = placement.ListDelegates(home, preferred);
  std::vector<ServerId> occupied;
  if (fragment.group != nullptr) {
    occupied = fragment.group->ListMemberServers();
    std::erase(occupied, home);
    std::ranges::copy(fragment.group->ListHolders(), std::back_inserter(occupied));
  }
  const std::vector<ServerId> outside =
      placement.ExcludeDomains(ExcludeOverfull(call, candidates), std::move(occupied));
  return ChooseServerWithRoom(call, outside.empty() ? candidates : outside);
}

// The time that the delegate gets doubles with `timeout_count`.
Task<Status> TryDelegate(WriteSlice& slice, PendingFragment& fragment, ServerId delegate,
                         int timeout_count, bool allows_bypass) {
  Call& call = slice.call;
  // Reserves the server against the delegates of the group's other members.
  fragment.member.delegate = Dependency{.server = delegate};
  LoadTable& loads = call.servers().write_loads();
  const Duration interval = loads.GetQueueDelay(delegate) + call.servers().GetCommitTimeout();
  FailoverWatch watch(call, delegate, loads, interval * (1 << std::min(timeout_count, 10)));
  const std::uint64_t choice_count = loads.choice_count();
  const Status status =
      co_await watch.Run(WriteFragmentToDelegate(slice, fragment, delegate, allows_bypass));
  RecordIfOverfull(call, delegate, status, choice_count);
  co_return status;
}

// Without a home to fall back on, slow servers serve too. Returns kFencedError once the home is
// back.
Task<Status> WriteToRequiredDelegate(WriteSlice& slice, PendingFragment& fragment) {
  Call& call = slice.call;
  const ServerId home = fragment.member.fragment.home;
  std::vector<ServerId> disk_servers = call.layout().servers;
  std::erase_if(disk_servers, [&](ServerId server) { return call.servers().IsActing(server); });
  const std::vector<ServerId> delegates =
      call.GetPlacement().ListDelegates(home, std::move(disk_servers));
  const std::vector<ServerId> excluded = ExcludeServers(call.layout().servers, delegates);
  ServerSelector selector(call);
  for (int attempt = 0; attempt == 0 || call.servers().IsActing(home); ++attempt) {
    if (delegates.empty()) {
      // The view may be newer than at the start of the slice.
      SF_CO_RETURN_IF_ERROR(
          CheckEnoughServersRemain(*call.engine().meta.cached_view(), call.file(), call.layout()));
      co_return MakeError(kFencedError, "server {} has failed over, and too few domains remain",
                          home);
    }
    ServerId delegate = attempt < kMaxDelegateCount ? ChooseDelegate(call, fragment) : kNoServer;
    const bool is_preferred = delegate != kNoServer;
    if (!is_preferred) {
      SF_CO_ASSIGN_OR_RETURN(delegate, co_await selector.ChooseFallback(excluded));
    }
    Status status = co_await TryDelegate(slice, fragment, delegate, attempt, is_preferred);
    if (status.ok()) co_return status;
    SF_CO_RETURN_IF_ERROR(selector.RecordFailure(delegate, status));
  }
  co_return MakeError(kFencedError, "server {} is back", home);
}

// Falls back on the home, which the call needs anyway.
Task<Status> WriteToAnyDelegate(WriteSlice& slice, PendingFragment& fragment) {
  Call& call = slice.call;
  int refusal_count = 0;
  for (int attempt = 0; attempt < kMaxDelegateCount + refusal_count; ++attempt) {
    const ServerId delegate = ChooseDelegate(call, fragment);
    if (delegate == kNoServer) break;
    Status status = co_await TryDelegate(slice, fragment, delegate, /*timeout_count=*/0,
                                         /*allows_bypass=*/true);
    if (status.ok()) co_return status;
    call.RecordFailover(status);
    if (status.code() == kBypassedError && refusal_count < kMaxRefusalCount &&
        call.servers().write_loads().IsOverfull(delegate)) {
      ++refusal_count;
    }
  }
  co_return co_await WriteFragmentToHome(slice, fragment);
}

Task<Status> CommitLocations(WriteSlice& slice, std::span<PendingFragment> fragments,
                             Incarnation home_incarnation) {
  const ServerId home = fragments[0].member.fragment.home;
  LocationRequest request{.file = slice.call.file(), .home_incarnation = home_incarnation};
  for (const PendingFragment& fragment : fragments) {
    const GroupMember& member = fragment.member;
    if (member.delegate) request.locations.push_back({member.fragment, *member.delegate});
  }
  if (request.locations.empty()) co_return Status();
  const Result<WriteAck> ack = co_await CallServer(slice.call, home, "location", request);
  SF_CO_RETURN_IF_ERROR(ack);
  slice.call.servers().write_loads().AddReport(home, ack->load);
  slice.call.RecordAck(home, *ack);
  for (PendingFragment& fragment : fragments) {
    if (!fragment.member.delegate) continue;
    fragment.member.home_position = ack->position;
    slice.call.statistics().handoff_byte_count += fragment.member.fragment.GetSize();
  }
  co_return Status();
}

Task<Status> HandOffShare(WriteSlice& slice, PendingShare& share) {
  share.mark_end.reset();
  if (!share.grant) {
    SF_CO_ASSIGN_OR_RETURN(const VersionGrant grant,
                           co_await FetchVersion(slice.call, share.home, share.end_offset));
    share.AcceptGrant(grant);
  }
  TaskGroup transfers(slice.call.loop());
  for (PendingFragment& fragment : share.fragments) {
    transfers.Spawn(WriteToAnyDelegate(slice, fragment));
  }
  SF_CO_RETURN_IF_ERROR(co_await transfers.Wait());
  Status status = co_await CommitLocations(slice, share.fragments, /*home_incarnation=*/0);
  if (status.code() != kFencedError) co_return status;
  // The home or a delegate has restarted, so the delegated copies may be gone.
  co_return co_await WriteShareToHome(slice, share, /*allows_bypass=*/false);
}

}  // namespace

Task<Status> WriteForActingOwner(WriteSlice& slice, std::span<PendingFragment> fragments,
                                 PendingShare* share) {
  SF_CO_ASSIGN_OR_RETURN(const VersionGrant grant,
                         co_await FetchVersion(slice.call, fragments[0].member.fragment.home,
                                               share != nullptr ? share->end_offset : 0));
  if (share != nullptr) share->AcceptGrant(grant);
  TaskGroup transfers(slice.call.loop());
  for (PendingFragment& fragment : fragments)
    transfers.Spawn(WriteToRequiredDelegate(slice, fragment));
  SF_CO_RETURN_IF_ERROR(co_await transfers.Wait());
  co_return co_await CommitLocations(slice, fragments, GetIncarnation(grant.version));
}

Task<Status> WriteShare(WriteSlice& slice, PendingShare& share) {
  Call& call = slice.call;
  const std::size_t min_server_count = call.GetParityCount() + 2;
  const bool allows_bypass =
      call.options().avoids_stragglers && call.layout().servers.size() >= min_server_count;
  Status status = co_await WriteShareToHome(slice, share, allows_bypass);
  if (status.code() != kBypassedError) co_return status;
  co_return co_await HandOffShare(slice, share);
}

}  // namespace stripeflow::client
