#include "client/write/parity_writer.h"

#include <algorithm>

#include "client/connections/server_selector.h"
#include "client/write/fragment_writer.h"
#include "client/write/write_flow.h"
#include "protocol/parity_code.h"
#include "protocol/pin_messages.h"

namespace stripeflow::client {
namespace {

class ParityFlow final : public WriteFlow {
 public:
  ParityFlow(ServerRequest& request, PendingGroup& group, std::size_t row_index)
      : WriteFlow(request), group_(group), row_index_(row_index), row_(group.rows[row_index]) {}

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
    return IsMirror() ? group_.fragments[0]->member.fragment.GetSize() : row_.parity.size();
  }
  Status CheckReady() override {
    call().engine().parity_handshake_latency.AddSample(call().loop().Now() - request_time_);
    return group_.check_credit ? group_.check_credit() : Status();
  }
  void SendChunk(std::size_t /*chunk_index*/) override {
    if (!group_.id) {
      group_.id = call().loop().GenerateRandom() | kPlaceholderIdLimit;
      group_.is_resent = std::exchange(group_.was_sent, true);
    }
    group_.is_resent |= std::exchange(row_.was_sent, true);
    ParityData message{.is_resent = group_.is_resent};
    if (!group_.is_pinned) message.age_us = ToMicroseconds(call().loop().Now() - start_time_);
    message.domain_revision = group_.domain_revision;
    message.group.id = GetRowId(*group_.id, row_index_, group_.rows.size());
    message.group.members.reserve(group_.fragments.size());
    for (const PendingFragment* fragment : group_.fragments) {
      GroupMember& member = message.group.members.emplace_back(fragment->member);
      // The first group may exist too and have further members, so this one releases none.
      if (message.is_resent)
        member.fragment.holder_hint = member.fragment.second_holder_hint = kNoServer;
    }
    const PendingFragment& first = *group_.fragments[0];
    message.group.crc = row_.crc;
    Send(message, IsMirror() ? BorrowPayload(first.buffers) : Payload{{row_.parity, nullptr}});
    call().statistics().parity_byte_count += GetSize();
  }

  PendingGroup& group_;
  std::size_t row_index_;
  PendingRow& row_;
  TimePoint start_time_;
  TimePoint request_time_;
};

// The parity is of use only with all members, which may belong to other writes.
void RecordGroupPositions(const PendingGroup& group) {
  const auto positions = std::make_shared<std::vector<ServerPosition>>();
  positions->reserve(group.fragments.size() + group.rows.size());
  for (const PendingRow& row : group.rows) positions->push_back({row.holder, row.position.value()});
  for (PendingFragment* fragment : group.fragments) {
    fragment->AppendPositions(*positions);
    fragment->group_positions = positions;
  }
}

Task<Status> SendRow(WriteSlice& slice, PendingGroup& group, std::size_t row_index,
                     bool allows_bypass) {
  PendingRow& row = group.rows[row_index];
  ServerRequest request(slice.call, row.holder, "parity", RetryPolicy::kOnlyBusy);
  while (!row.position) {
    ParityFlow flow(request, group, row_index);
    const Result<WriteAck> ack = co_await flow.Run(slice.start_time, allows_bypass);
    if (ack.ok()) {
      row.position = ack->position;
    } else if (RecordIfOverfull(slice.call, row.holder, ack.status(), row.choice_count)) {
      // Only later groups avoid it: this one may have no other holder unless it is split.
      allows_bypass = false;
    } else {
      SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(ack.status()));
    }
  }
  co_return Status();
}

Task<Status> SendWatchedRow(WriteSlice& slice, PendingGroup& group, std::size_t row_index,
                            const ServerSelector& selector, bool allows_bypass) {
  FailoverWatch watch = selector.MakeWatch(group.rows[row_index].holder);
  co_return co_await watch.Run(SendRow(slice, group, row_index, allows_bypass));
}

// Sends the unacknowledged rows concurrently, and returns the outcome of each row. Only a row that
// its holder cannot have stored is sent again alone. So each id names at most one record, and no
// holder is sent both rows. After a fence, the servers may free a row that lacks the other.
Task<std::vector<Status>> SendRows(WriteSlice& slice, PendingGroup& group,
                                   const ServerSelector& selector, bool allows_bypass) {
  std::vector<Task<Status>> flows;
  flows.reserve(group.rows.size());
  for (std::size_t index = 0; index < group.rows.size(); ++index)
    flows.push_back(SendWatchedRow(slice, group, index, selector, allows_bypass));
  std::vector<Status> outcomes = co_await WhenAll(std::move(flows));
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    if (outcomes[index].code() == kFencedError ||
        (!outcomes[index].ok() && group.rows[index].was_sent))
      group.AbandonRows();
  }
  if (std::ranges::all_of(outcomes, &Status::ok)) RecordGroupPositions(group);
  co_return outcomes;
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
  PendingGroup subgroup(std::move(fragments), group.rows.size());
  for (std::size_t index = 0; index < group.rows.size(); ++index) {
    subgroup.rows[index].holder = group.rows[index].holder;
    subgroup.rows[index].choice_count = group.rows[index].choice_count;
  }
  subgroup.was_sent = group.was_sent;
  subgroup.is_pinned = group.is_pinned;
  if (resends_members) SF_CO_RETURN_IF_ERROR(co_await ResendFencedMembers(slice, subgroup));
  subgroup.ComputeParity();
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
  const auto has_too_few_domains = [&](const std::vector<ServerId>& servers) {
    return call.GetPlacement().CountDomains(servers) < call.GetParityCount();
  };
  std::vector<ServerId> holders = ExcludeServers(call.layout().servers, member_servers);
  if (has_too_few_domains(holders)) return true;
  ServerPool& servers = call.servers();
  if (!member.delegate || servers.IsActing(member.fragment.home)) return false;
  std::erase_if(holders, [&](ServerId server) {
    return servers.IsActing(server) || !servers.GetLink(server).CheckResponsive();
  });
  return has_too_few_domains(holders);
}

// Whether `candidates` have a domain for each row that is not acknowledged.
bool HasEnoughHolders(const Placement& placement, const PendingGroup& group,
                      std::vector<ServerId> candidates) {
  for (const PendingRow& row : group.rows) {
    if (row.position && std::ranges::count(candidates, row.holder) == 0)
      candidates.push_back(row.holder);
  }
  return placement.CountDomains(candidates) >= group.rows.size();
}

// Gives a holder to each row without one.
Task<Status> ChooseFallbackHolders(Call& call, ServerSelector& selector, PendingGroup& group) {
  const Placement placement = call.GetPlacement();
  for (PendingRow& row : group.rows) {
    if (row.holder != kNoServer) continue;
    std::vector<ServerId> occupied = group.ListMemberServers();
    std::ranges::copy(group.ListHolders(), std::back_inserter(occupied));
    SF_CO_ASSIGN_OR_RETURN(row.holder,
                           co_await selector.ChooseFallback(placement.ExpandToDomains(occupied)));
    row.choice_count = call.servers().write_loads().choice_count();
  }
  co_return Status();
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
  if (group.ListHolders().size() < group.rows.size()) {
    co_return MakeError(kRetryError, "member_count={} leaves too few holders",
                        group.fragments.size());
  }
  const ServerSelector selector(call);
  const std::vector<Status> outcomes =
      co_await SendRows(slice, group, selector, call.options().avoids_stragglers);
  const auto failure = std::ranges::find(outcomes, false, &Status::ok);
  co_return failure != outcomes.end() ? *failure : Status();
}

Task<Status> ResendParity(WriteSlice& slice, std::vector<PendingFragment*> fragments) {
  PendingGroup group({}, slice.call.GetParityCount());
  group.was_sent = true;
  co_return co_await WriteSubgroup(slice, group, std::move(fragments), /*resends_members=*/false);
}

Task<Status> WriteParity(WriteSlice& slice, PendingGroup& group) {
  Call& call = slice.call;
  ServerSelector selector(call);
  for (int fence_count = 0;;) {
    const Placement& placement = call.GetPlacement();
    if (std::exchange(group.domain_revision, placement.revision()) != placement.revision())
      group.AbandonRows();
    const std::vector<ServerId> member_servers =
        placement.ExpandToDomains(group.ListMemberServers());
    const std::vector<ServerId> preferred = selector.ListPreferred(member_servers);
    const bool has_good_holders = HasEnoughHolders(placement, group, preferred);
    if (!group.IsDispersed(placement) || (!has_good_holders && group.fragments.size() > 1)) {
      co_return co_await WriteHalves(slice, group);
    }
    if (!has_good_holders &&
        IsDelegateNeededAsHolder(call, group.fragments[0]->member, member_servers)) {
      if (!group.fragments[0]->member.delegate) {
        co_return MakeError(EIO, "parity_count={} needs more than the file's domain_count={}",
                            group.rows.size(), placement.CountDomains(call.layout().servers));
      }
      group.AbandonRows();
      SF_CO_RETURN_IF_ERROR(co_await WriteFragmentToHome(slice, *group.fragments[0]));
      continue;
    }
    group.ChooseHolders(call, preferred);
    if (!has_good_holders)
      SF_CO_RETURN_IF_ERROR(co_await ChooseFallbackHolders(call, selector, group));
    for (const PendingRow& row : group.rows)
      SF_CHECK(std::ranges::count(member_servers, row.holder) == 0);  // I19
    const bool allows_bypass = call.options().avoids_stragglers && has_good_holders;
    const std::vector<Status> outcomes = co_await SendRows(slice, group, selector, allows_bypass);
    if (std::ranges::all_of(outcomes, &Status::ok)) co_return Status();
    for (std::size_t index = 0; index < outcomes.size(); ++index) {
      if (!outcomes[index].ok() && outcomes[index].code() != kFencedError)
        SF_CO_RETURN_IF_ERROR(selector.RecordFailure(group.rows[index].holder, outcomes[index]));
    }
    const auto fence = std::ranges::find(outcomes, kFencedError, &Status::code);
    if (fence == outcomes.end()) continue;
    call.RecordFailover(*fence);
    call.servers().RefreshView();
    co_await SleepFor(call.loop(), ComputeBackoff(call.loop(), fence_count++));
    PinnedMembers members = co_await TryPinMembers(call, group);
    group.is_pinned = true;  // Every member is pinned before its next parity is sent.
    if (members.delayed.empty()) continue;
    if (!members.current.empty())
      co_return co_await WriteSeparately(slice, group, std::move(members));
    SF_CO_RETURN_IF_ERROR(co_await ResendFencedMembers(slice, group));
  }
}

}  // namespace stripeflow::client
