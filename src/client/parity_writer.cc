#include "client/parity_writer.h"

#include <algorithm>
#include <array>

#include "client/fragment_writer.h"
#include "client/server_selector.h"
#include "client/write_flow.h"
#include "protocol/pin_messages.h"

namespace stripeflow::client {
namespace {

class ParityFlow final : public WriteFlow {
 public:
  ParityFlow(ServerRequest& request, PendingGroup& group) : WriteFlow(request), group_(group) {}

  Task<Result<WriteAck>> Run(TimePoint start_time, bool allows_bypass) {
    start_time_ = start_time;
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
  void SendChunk(std::size_t /*chunk_index*/) override {
    ParityData message{.is_resent = std::exchange(group_.was_sent, true)};
    if (!group_.is_pinned) message.age_us = ToMicroseconds(call().loop().Now() - start_time_);
    message.domain_revision = group_.domain_revision;
    message.group.id = call().loop().GenerateRandom();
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
};

Task<Status> SendParity(WriteSlice& slice, PendingGroup& group, ServerId holder,
                        bool allows_bypass) {
  ServerRequest request(slice.call, holder, "parity", RetryPolicy::kOnlyBusy);
  for (;;) {
    ParityFlow flow(request, group);
    const Result<WriteAck> ack = co_await flow.Run(slice.start_time, allows_bypass);
    if (ack.ok()) co_return Status();
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(ack.status()));
  }
}

Task<Status> ResendIfFenced(WriteSlice& slice, PendingFragment& fragment) {
  const GroupMember& member = fragment.member;
  const PinRequest request{slice.call.file(), member.fragment.GetKey()};
  SF_CO_ASSIGN_OR_RETURN(const PinReply pin,
                         co_await CallServer(slice.call, member.fragment.home, "pin", request));
  if (!member.delegate && pin.is_present &&
      pin.incarnation == GetIncarnation(member.home_position)) {
    co_return Status();
  }
  co_return co_await WriteFragmentToHome(slice, fragment);
}

Task<Status> ResendFencedMembers(WriteSlice& slice, PendingGroup& group) {
  TaskGroup members(slice.call.loop());
  for (PendingFragment* fragment : group.fragments) members.Spawn(ResendIfFenced(slice, *fragment));
  co_return co_await members.Wait();
}

// Freeing relies on a resent group having a subset of the members that it was first sent with.
Task<Status> WriteHalves(WriteSlice& slice, const PendingGroup& group) {
  const auto middle = group.fragments.begin() + group.fragments.size() / 2;
  std::array<PendingGroup, 2> halves;
  halves[0].fragments.assign(group.fragments.begin(), middle);
  halves[1].fragments.assign(middle, group.fragments.end());
  TaskGroup writes(slice.call.loop());
  for (PendingGroup& half : halves) {
    half.holder = group.holder;
    half.was_sent = group.was_sent;
    half.is_pinned = group.is_pinned;
    for (const PendingFragment* fragment : half.fragments) half.AddToParity(*fragment);
    half.FinishParity();
    writes.Spawn(WriteParity(slice, half));
  }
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
    if (preferred.empty() && ExcludeServers(call.layout().servers, member_servers).empty()) {
      // The domains have changed since the delegate was chosen.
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
      SF_CO_RETURN_IF_ERROR(co_await ResendFencedMembers(slice, group));
      group.is_pinned = true;
    } else {
      SF_CO_RETURN_IF_ERROR(selector.RecordFailure(group.holder, status));
    }
  }
}

}  // namespace stripeflow::client
