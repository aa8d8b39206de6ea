#include "client/read/referral_reader.h"

#include <algorithm>
#include <functional>
#include <map>

#include "client/connections/server_request.h"
#include "client/connections/server_selector.h"
#include "protocol/reconstruction.h"

namespace stripeflow::client {
namespace {

constexpr Duration kMinFetchTimeout = 250ms;
// The disk time of a single fetch, with its prefetch, relative to that of a chunk in a flow.
constexpr double kFetchCost = 8;

// Calls a server that the read can do without, and gives up if it is down or overdue.
// `fallback_delay` is what giving up would cost.
template <typename Message>
Task<Result<typename Message::Reply>> CallOptionalSource(Call& call, ServerId server,
                                                         Message message, ByteVector& payload,
                                                         Duration fallback_delay = {}) {
  const std::vector<ServerId>& servers = call.layout().servers;
  if (std::ranges::find(servers, server) == servers.end() ||
      !call.servers().GetLink(server).CheckResponsive()) {
    co_return MakeError(kRetryError, "server {} is unavailable", server);
  }
  LoadTable& loads = call.servers().read_loads();
  FailoverWatch watch(call, server, loads,
                      kMinFetchTimeout + 2 * loads.GetQueueDelay(server) + fallback_delay / 2);
  co_return co_await watch.Run(
      CallServer(call, server, "fetch", message, RetryPolicy::kOnlyBusy, &payload));
}

// With `allows_recovery`, `server` is the home, and the read waits for it.
Task<Result<ByteVector>> FetchFragment(Call& call, bool allows_recovery, ServerId server,
                                       const Fragment& fragment) {
  const FetchFragmentRequest request{call.file(), fragment.GetKey(), allows_recovery};
  ByteVector data;
  auto fetch = allows_recovery
                   ? CallServer(call, server, "fetch", request, RetryPolicy::kAlways, &data)
                   : CallOptionalSource(call, server, request, data);
  SF_CO_RETURN_IF_ERROR(co_await fetch);
  SF_CO_RETURN_IF_ERROR(CheckFragmentData(fragment, data));
  co_return data;
}

std::uint64_t ToLocalOffset(const ReadShare& share, std::uint64_t flow_offset) {
  for (const Extent& extent : share.extents) {
    if (flow_offset < extent.size) return extent.offset + flow_offset;
    flow_offset -= extent.size;
  }
  return kMaxFileSize;
}

// Returns the buffers of `fragment` if the slice has received it. It compares versions
// because equal checksums prove nothing about blocks that embed their own CRC32C.
Task<std::vector<MutableByteView>> FindInSlice(ReadSlice& slice, const Fragment& fragment) {
  const auto share = std::ranges::find(slice.shares, fragment.home, &ReadShare::home);
  if (share == slice.shares.end()) co_return std::vector<MutableByteView>();
  while (!share->is_flow_complete) co_await slice.flow_completed.Wait();
  for (const ReadPiece& piece : share->pieces) {
    if (piece.version == fragment.version && piece.crc == fragment.crc &&
        piece.size == fragment.GetSize() &&
        ToLocalOffset(*share, piece.flow_offset) == fragment.extents[0].offset) {
      co_return share->buffer.GetRange(piece.flow_offset, piece.size);
    }
  }
  co_return std::vector<MutableByteView>();
}

ServerId GetLikelySource(const GroupMember& member) {
  return member.delegate ? member.delegate->server : member.fragment.home;
}

// Without reconstruction the job runs at the slow server's fraction of the normal rate. With it,
// the other servers also read the parity and `members_to_fetch` for each of that server's
// fragments.
bool IsReconstructionFaster(Call& call, ServerId slow_server,
                            std::span<const GroupMember> members_to_fetch) {
  if (members_to_fetch.empty()) return true;  // One read replaces another.
  LoadTable& loads = call.servers().read_loads();
  const auto is_slow = [&](const GroupMember& member) {
    return loads.IsSlow(GetLikelySource(member));
  };
  const double added_load =
      kFetchCost * (members_to_fetch.size() + 1) / call.layout().servers.size();
  return loads.GetRateFraction(slow_server) * (1 + added_load) < 1 &&
         std::ranges::none_of(members_to_fetch, is_slow);
}

struct FetchedParity {
  ServerId holder = kNoServer;
  ParityGroup group;
  ByteVector data;
};

Task<Result<FetchedParity>> FetchParity(Call& call, ServerId holder, const Fragment& member,
                                        std::optional<GroupId> group) {
  const FetchParityRequest request{.file = call.file(), .member = member.GetKey(), .group = group};
  const Duration home_delay = call.servers().read_loads().GetQueueDelay(member.home);
  FetchedParity parity{.holder = holder};
  SF_CO_ASSIGN_OR_RETURN(
      parity.group, co_await CallOptionalSource(call, holder, request, parity.data, home_delay));
  SF_CO_RETURN_IF_ERROR(ValidateGroup(parity.group, holder, parity.data.size()));
  if (group && parity.group.id != *group) {
    co_return MakeError(EPROTO, "server {} sent group={} for group={}", holder, parity.group.id,
                        *group);
  }
  co_return parity;
}

// `first_holder` has the group's other row, and so cannot be of use.
Task<Result<ByteVector>> FetchOtherRow(Call& call, const Fragment& member, ServerId first_holder,
                                       GroupId id) {
  const std::vector<ServerId> servers = ExcludeServers(call.layout().servers, {first_holder});
  const auto ask_holder = [&](ServerId holder) { return FetchParity(call, holder, member, id); };
  const bool has_hints =
      member.second_holder_hint != kNoServer && member.second_holder_hint != member.holder_hint;
  auto search = SearchHolders<FetchedParity>(call.loop(), servers, member, has_hints, ask_holder);
  SF_CO_ASSIGN_OR_RETURN(FetchedParity parity, co_await search);
  co_return std::move(parity.data);
}

// `slow_server` has the fragment too, unless it is kNoServer.
Task<Result<ByteVector>> Reconstruct(ReadSlice& slice, const Fragment& fragment,
                                     ServerId slow_server) {
  Call& call = slice.call;
  const auto ask_holder = [&](ServerId holder) {
    return FetchParity(call, holder, fragment, std::nullopt);
  };
  // The home has other ways to get the fragment, so an absent holder starts no search.
  auto search = SearchHolders<FetchedParity>(call.loop(), call.layout().servers, fragment,
                                             /*trusts_hint=*/true, ask_holder);
  SF_CO_ASSIGN_OR_RETURN(FetchedParity parity, co_await search);
  const ReconstructionSources sources{
      .fetch = std::bind_front(FetchFragment, std::ref(call), /*allows_recovery=*/false),
      .parity_count = call.servers().GetSettings().parity_count,
      .fetch_other_row =
          std::bind_front(FetchOtherRow, std::ref(call), std::cref(fragment), parity.holder),
      .find_local_member = std::bind_front(FindInSlice, std::ref(slice)),
      .admit_fetches = [&](std::span<const GroupMember> members) {
        if (slow_server == kNoServer || IsReconstructionFaster(call, slow_server, members))
          return Status();
        return MakeError(kRetryError, "a read from server={} is faster", slow_server);
      }};
  SF_CO_ASSIGN_OR_RETURN(ByteVector data,
                         co_await ReconstructFragment(call.loop(), fragment, parity.group,
                                                      std::move(parity.data), sources));
  call.statistics().reconstructed_byte_count += data.size();
  co_return data;
}

Task<Result<ByteVector>> LoadFragment(ReadSlice& slice, const FragmentEntry& entry) {
  Call& call = slice.call;
  const bool is_remote = entry.state == FragmentState::kRemote;
  const bool avoids_delegate = is_remote && call.has_parity() && call.options().avoids_stragglers &&
                               call.servers().read_loads().IsSlow(entry.delegate);
  if (is_remote && !avoids_delegate) {
    Result<ByteVector> data =
        co_await FetchFragment(call, /*allows_recovery=*/false, entry.delegate, entry.fragment);
    if (data.ok()) co_return data;
  }
  if (call.has_parity()) {
    ServerId slow_server = avoids_delegate ? entry.delegate : kNoServer;
    if (entry.state == FragmentState::kStored) slow_server = entry.fragment.home;
    Result<ByteVector> data = co_await Reconstruct(slice, entry.fragment, slow_server);
    if (data.ok()) co_return data;
  }
  // Unlike a fetch, a flow is queued fairly and counts in the load that the home reports.
  if (entry.state == FragmentState::kStored) co_return Status(ENOENT, "not reconstructed");
  co_return co_await FetchFragment(call, /*allows_recovery=*/true, entry.fragment.home,
                                   entry.fragment);
}

// All `referrals` name the same fragment.
Task<Status> ResolveFragment(ReadSlice& slice, const ReadShare& share,
                             const std::vector<const ReadReferral*>& referrals) {
  SF_CO_ASSIGN_OR_RETURN(const ByteVector data, co_await LoadFragment(slice, referrals[0]->entry));
  for (const ReadReferral* referral : referrals) {
    if (referral->entry.fragment.extents != referrals[0]->entry.fragment.extents) {
      co_return MakeError(EPROTO, "server {} sent two fragments with one key", share.home);
    }
    const std::vector source = {ByteView(data).subspan(referral->fragment_offset, referral->size)};
    CopyScattered(source, share.buffer.GetRange(referral->flow_offset, referral->size));
  }
  co_return Status();
}

}  // namespace

Task<Status> ResolveReferrals(ReadSlice& slice, ReadShare& share) {
  std::map<FragmentKey, std::vector<const ReadReferral*>> referrals_by_key;
  for (const ReadReferral& referral : share.referrals) {
    referrals_by_key[referral.entry.fragment.GetKey()].push_back(&referral);
  }
  // A range of many small writes has many fragments, each of which may need a whole group.
  const std::size_t max_fragment_count = 2 * slice.call.GetFlowChunkCount();
  TaskGroup fragments(slice.call.loop());
  for (const auto& entry : referrals_by_key) {
    SF_CO_RETURN_IF_ERROR(co_await fragments.Wait(max_fragment_count - 1));
    fragments.Spawn(ResolveFragment(slice, share, entry.second));
  }
  co_return co_await fragments.Wait();
}

}  // namespace stripeflow::client
