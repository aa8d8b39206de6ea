#include "client/handoff.h"

#include "client/fragment_writer.h"
#include "client/server_selector.h"

namespace stripeflow::client {
namespace {

// The delegates that are tried for one fragment.
constexpr int kMaxDelegateCount = 4;

// A delegate outside the fragment's group keeps that group whole; otherwise it is split later.
ServerId ChooseDelegate(Call& call, const PendingFragment& fragment) {
  const std::vector<ServerId> candidates =
      ExcludeServers(ListPreferredServers(call), {fragment.member.fragment.home});
  if (fragment.group == nullptr) return ChooseServer(call, candidates);
  if (candidates.size() < 2) return kNoServer;  // The parity needs one of them.
  std::vector<ServerId> group_servers = fragment.group->ListMemberServers();
  group_servers.push_back(fragment.group->holder);
  const std::vector<ServerId> outside = ExcludeServers(candidates, std::move(group_servers));
  return ChooseServer(call, outside.empty() ? candidates : outside);
}

// Falls back on the home, which the call needs anyway.
Task<Status> WriteToAnyDelegate(WriteSlice& slice, PendingFragment& fragment) {
  Call& call = slice.call;
  for (int attempt = 0; attempt < kMaxDelegateCount; ++attempt) {
    const ServerId delegate = ChooseDelegate(call, fragment);
    if (delegate == kNoServer) break;
    // Reserves the server against the delegates of the group's other members.
    fragment.member.delegate = Dependency{.server = delegate};
    LoadTable& loads = call.servers().write_loads();
    FailoverWatch watch(call, delegate, loads,
                        loads.GetQueueDelay(delegate) + call.servers().GetCommitTimeout());
    Status status = co_await watch.Run(WriteFragmentToDelegate(slice, fragment, delegate));
    if (status.ok()) co_return status;
    call.RecordFailover(status);
  }
  co_return co_await WriteFragmentToHome(slice, fragment);
}

Task<Status> CommitLocations(WriteSlice& slice, PendingShare& share) {
  LocationRequest request{.file = slice.call.file()};
  for (const PendingFragment& fragment : share.fragments) {
    const GroupMember& member = fragment.member;
    if (member.delegate) request.locations.push_back({member.fragment, *member.delegate});
  }
  if (request.locations.empty()) co_return Status();
  const Result<WriteAck> ack = co_await CallServer(slice.call, share.home, "location", request);
  // The home or a delegate has restarted, so the delegated copies may be gone.
  if (ack.status().code() == kFencedError) {
    co_return co_await WriteShareToHome(slice, share, /*allows_bypass=*/false);
  }
  SF_CO_RETURN_IF_ERROR(ack);
  slice.call.servers().write_loads().AddReport(share.home, ack->load);
  for (PendingFragment& fragment : share.fragments) {
    if (!fragment.member.delegate) continue;
    fragment.member.home_position = ack->position;
    slice.call.statistics().handoff_byte_count += fragment.member.fragment.GetSize();
  }
  co_return Status();
}

Task<Status> HandOffShare(WriteSlice& slice, PendingShare& share) {
  share.mark_end.reset();
  if (!share.grant) {
    SF_CO_ASSIGN_OR_RETURN(const VersionGrant grant, co_await FetchVersion(slice.call, share.home));
    share.AcceptGrant(grant);
  }
  TaskGroup transfers(slice.call.loop());
  for (PendingFragment& fragment : share.fragments) {
    transfers.Spawn(WriteToAnyDelegate(slice, fragment));
  }
  SF_CO_RETURN_IF_ERROR(co_await transfers.Wait());
  co_return co_await CommitLocations(slice, share);
}

}  // namespace

Task<Status> WriteShare(WriteSlice& slice, PendingShare& share) {
  Call& call = slice.call;
  co_await share.order->WaitForPredecessors(share.stripe_index);
  const std::size_t min_server_count = call.has_parity() ? 3 : 2;
  const bool allows_bypass =
      call.options().avoids_stragglers && call.layout().servers.size() >= min_server_count;
  Status status = co_await WriteShareToHome(slice, share, allows_bypass);
  if (status.code() != kBypassedError) co_return status;
  co_return co_await HandOffShare(slice, share);
}

}  // namespace stripeflow::client
