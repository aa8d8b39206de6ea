#include "client/write/parity_writer.h"

#include <algorithm>

#include "client/connections/server_selector.h"
#include "client/write/fragment_writer.h"
#include "client/write/write_flow.h"
#include "protocol/pin_messages.h"

namespace stripeflow::client {
namespace {

class ParityFlow final : public WriteFlow {
 public:
  ParityFlow(ServerRequest& request, PendingGroup& group) : WriteFlow(request), group_(group) {}

  Task<Result<WriteAck>> Run(TimePoint start_time, bool allows_bypass) {
    start_time_ = start_time;
    request_time_ = call().loop().Now();
    const auto size = static_cast<std::uint32_t>(GetSize());
    return Transfer(
        {.chunk_count = 1, .byte_count = size, .is_parity = true, .allows_bypass = allows_bypass},
        start_time);
  }

 private:
  bool IsMirror() const { return group_.fragments.size() == 1; }
  std::size_t GetSize() const {
    return IsMirror() ? group_.fragments[0]->member.fragment.GetSize() : group_.parity.size();
  }
  Status CheckReady() override {
    call().engine().parity_handshake_latency.AddSample(call().loop().Now() - request_time_);
    return group_.check_credit ? group_.check_credit() : Status();
  }
  void SendChunk(std::size_t /*chunk_index*/) override {
    ParityData message{.is_resent = std::exchange(group_.was_sent, true)};
    if (!group_.is_pinned) message.age_us = ToMicroseconds(call().loop().Now() - start_time_);
    message.domain_revision = group_.domain_revision;
    message.group.id = call().loop().GenerateRandom() | kPlaceholderIdLimit;
    message.group.members.reserve(group_.fragments.size());
    for (const PendingFragment* fragment : group_.fragments) {
      GroupMember& member = message.group.members.emplace_back(fragment->member);
      // The first group may exist too and have further members, so this one releases none.
      if (message.is_resent) member.fragment.holder_hint = kNoServer;
    }
    const PendingFragment& first = *group_.fragments[0];
    message.group.crc = group_.crc;
    Send(message, IsMirror() ? BorrowPayload(first.buffers) : Payload{{group_.parity, nullptr}});
    call().statistics().parity_byte_count += GetSize();
  }

  PendingGroup& group_;
  TimePoint start_time_;
  TimePoint request_time_;
};

// The parity is of use only with all members, which may belong to other writes.
void RecordGroupPositions(const PendingGroup& group, ServerPosition holder) {
  const auto positions = std::make_shared<std::vector<ServerPosition>>();
  positions->reserve(group.fragments.size() + 1);
  positions->push_back(holder);
  for (PendingFragment* fragment : group.fragments) {
    fragment->AppendPositions(*positions);
    fragment->group_positions = positions;
  }
}

Task<Status> SendParity(WriteSlice& slice, PendingGroup& group, ServerId holder,
                        bool allows_bypass) {
  ServerRequest request(slice.call, holder, "parity", RetryPolicy::kOnlyBusy);
  for (;;) {
    ParityFlow flow(request, group);
    const Result<WriteAck> ack = co_await flow.Run(slice.start_time, allows_bypass);
    if (ack.ok()) {
      RecordGroupPositions(group, {holder, ack->position});
      co_return Status();
    }
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(ack.status()));
  }
}

// Returns whether the member's home still has it, in the incarnation that acknowledged it.
Task<Result<bool>> PinMember(Call& call, const GroupMember& member, RetryPolicy policy) {
  const PinRequest request{call.file(), member.fragment.GetKey()};
  SF_CO_ASSIGN_OR_RETURN(const PinReply pin,
                         co_await CallServer(call, member.fragment.home, "pin", request, policy));
  co_return !member.delegate && pin.is_present &&
      pin.incarnation == GetIncarnation(member.home_position);
}

Task<Status> ResendIfFenced(WriteSlice& slice, PendingFragment& fragment) {
  SF_CO_ASSIGN_OR_RETURN(const bool is_current,
                         co_await PinMember(slice.call, fragment.member, RetryPolicy::kAlways));
  if (is_current) co_return Status();
  co_return co_await WriteFragmentToHome(slice, fragment);
}

Task<Status> ResendFencedMembers(WriteSlice& slice, PendingGroup& group) {
  TaskGroup members(slice.call.loop());
  for (PendingFragment* fragment : group.fragments) members.Spawn(ResendIfFenced(slice, *fragment));
  co_return co_await members.Wait();
}

// Freeing relies on a resent group having a subset of the members that it was first sent with.
Task<Status> WriteSubgroup(WriteSlice& slice, const PendingGroup& group,
                           std::vector<PendingFragment*> fragments, bool resends_members) {
  PendingGroup subgroup{.fragments = std::move(fragments)};
  subgroup.holder = group.holder;
  subgroup.was_sent = group.was_sent;
  subgroup.is_pinned = group.is_pinned;
  if (resends_members) SF_CO_RETURN_IF_ERROR(co_await ResendFencedMembers(slice, subgroup));
  for (const PendingFragment* fragment : subgroup.fragments) subgroup.AddToParity(*fragment);
  subgroup.FinishParity();
  co_return co_await WriteParity(slice, subgroup);
}

Task<Status> WriteHalves(WriteSlice& slice, const PendingGroup& group) {
  const auto middle = group.fragments.begin() + group.fragments.size() / 2;
  TaskGroup writes(slice.call.loop());
  writes.Spawn(
      WriteSubgroup(slice, group, {group.fragments.begin(), middle}, /*resends_members=*/false));
  writes.Spawn(
      WriteSubgroup(slice, group, {middle, group.fragments.end()}, /*resends_members=*/false));
  co_return co_await writes.Wait();
}

// Whether the domains have changed, or the other possible holders have failed, since the delegate
// of `member` was chosen. The member then goes to its home, so that the delegate can take the
// parity.
bool IsDelegateNeededAsHolder(Call& call, const GroupMember& member,
                              const std::vector<ServerId>& member_servers) {
  const std::vector<ServerId> holders = ExcludeServers(call.layout().servers, member_servers);
  if (holders.empty()) return true;
  ServerPool& servers = call.servers();
  const auto is_available = [&](ServerId server) {
    return !servers.IsActing(server) && servers.GetLink(server).CheckResponsive();
  };
  return member.delegate && !servers.IsActing(member.fragment.home) &&
         std::ranges::none_of(holders, is_available);
}

struct PinnedMembers {
  std::vector<PendingFragment*> current;
  std::vector<PendingFragment*> delayed;  // They must be sent again, or their homes do not answer.
};

Task<PinnedMembers> TryPinMembers(Call& call, const PendingGroup& group) {
  const auto pin_member = [&call](const GroupMember& member) -> Task<bool> {
    FailoverWatch watch = ServerSelector(call).MakeWatch(member.fragment.home);
    const Result<bool> is_current =
        co_await watch.Run(PinMember(call, member, RetryPolicy::kOnlyBusy));
    co_return is_current.ok() && *is_current;
  };
  std::vector<Task<bool>> pins;
  pins.reserve(group.fragments.size());
  for (const PendingFragment* fragment : group.fragments)
    pins.push_back(pin_member(fragment->member));
  const std::vector<bool> outcomes = co_await WhenAll(std::move(pins));
  PinnedMembers members;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    (outcomes[index] ? members.current : members.delayed).push_back(group.fragments[index]);
  }
  co_return members;
}

// If the current members waited for the others, the next restart of a rolling reboot could fence
// the group again, and so on for each of its homes.
Task<Status> WriteSeparately(WriteSlice& slice, const PendingGroup& group, PinnedMembers members) {
  TaskGroup writes(slice.call.loop());
  writes.Spawn(WriteSubgroup(slice, group, std::move(members.current), /*resends_members=*/false));
  writes.Spawn(WriteSubgroup(slice, group, std::move(members.delayed), /*resends_members=*/true));
  co_return co_await writes.Wait();
}

}  // namespace

Task<Status> TryWriteParity(WriteSlice& slice, PendingGroup& group) {
  Call& call = slice.call;
  if (group.holder == kNoServer) {
    co_return MakeError(kRetryError, "member_count={} leaves no holder", group.fragments.size());
  }
  FailoverWatch watch = ServerSelector(call).MakeWatch(group.holder);
  co_return co_await watch.Run(
      SendParity(slice, group, group.holder, call.options().avoids_stragglers));
}

Task<Status> ResendParity(WriteSlice& slice, std::vector<PendingFragment*> fragments) {
  const PendingGroup group{.was_sent = true};
  co_return co_await WriteSubgroup(slice, group, std::move(fragments), /*resends_members=*/false);
}

Task<Status> WriteParity(WriteSlice& slice, PendingGroup& group) {
  Call& call = slice.call;
  ServerSelector selector(call);
  for (int fence_count = 0;;) {
    const Placement& placement = call.GetPlacement();
    group.domain_revision = placement.revision();
    const std::vector<ServerId> member_servers =
        placement.ExpandToDomains(group.ListMemberServers());
    const std::vector<ServerId> preferred = selector.ListPreferred(member_servers);
    if (!group.IsDispersed(placement) || (preferred.empty() && group.fragments.size() > 1)) {
      co_return co_await WriteHalves(slice, group);
    }
    if (preferred.empty() &&
        IsDelegateNeededAsHolder(call, group.fragments[0]->member, member_servers)) {
      SF_CO_RETURN_IF_ERROR(co_await WriteFragmentToHome(slice, *group.fragments[0]));
      continue;
    }
    if (preferred.empty()) {
      SF_CO_ASSIGN_OR_RETURN(group.holder, co_await selector.ChooseFallback(member_servers));
    } else if (std::ranges::find(preferred, group.holder) == preferred.end()) {
      group.holder = ChooseServer(call, preferred);
    }
    SF_CHECK(std::ranges::count(member_servers, group.holder) == 0);  // I19
    FailoverWatch watch = selector.MakeWatch(group.holder);
    const bool allows_bypass = call.options().avoids_stragglers && !preferred.empty();
    Status status = co_await watch.Run(SendParity(slice, group, group.holder, allows_bypass));
    if (status.ok()) co_return status;
    if (status.code() == kFencedError) {
      call.RecordFailover(status);
      call.servers().RefreshView();
      co_await SleepFor(call.loop(), ComputeBackoff(call.loop(), fence_count++));
      PinnedMembers members = co_await TryPinMembers(call, group);
      group.is_pinned = true;  // Every member is pinned before its next parity is sent.
      if (members.delayed.empty()) continue;
      if (!members.current.empty())
        co_return co_await WriteSeparately(slice, group, std::move(members));
      SF_CO_RETURN_IF_ERROR(co_await ResendFencedMembers(slice, group));
    } else {
      SF_CO_RETURN_IF_ERROR(selector.RecordFailure(group.holder, status));
    }
  }
}

}  // namespace stripeflow::client
