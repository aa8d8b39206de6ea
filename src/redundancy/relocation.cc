#include "redundancy/relocation.h"

#include "redundancy/member_fetch.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentFragmentCount = 256;

// For each of `keys`, the servers that the other parts of its groups use.
std::map<FragmentKey, std::vector<ServerId>> ListGroupServers(const WindowState& state,
                                                              std::span<const FragmentKey> keys) {
  std::map<FragmentKey, std::vector<ServerId>> servers;
  for (const FragmentKey& key : keys) servers.try_emplace(key);
  for (const HeldGroup& held : state.groups) {
    for (const GroupMember& member : held.group.members) {
      const auto used = servers.find(member.fragment.GetKey());
      if (used == servers.end()) continue;
      used->second.push_back(held.holder);
      for (const GroupMember& other : held.group.members) {
        const auto known = state.fragments.find(other.fragment.GetKey());
        if (&other == &member || known == state.fragments.end()) continue;
        used->second.push_back(other.fragment.home);
        used->second.push_back(state.GetLocation(known->second));
      }
    }
  }
  return servers;
}

}  // namespace

std::vector<RelocationOrder> ChooseDelegates(EventLoop& loop, const WindowState& state,
                                             const std::vector<ServerId>& candidates,
                                             std::span<const FragmentKey> keys) {
  const auto used_servers = ListGroupServers(state, keys);
  std::vector<RelocationOrder> orders;
  orders.reserve(keys.size());
  for (const FragmentKey& key : keys) {
    const std::vector<ServerId> delegates = state.placement.ListDelegates(key.home, candidates);
    std::vector<ServerId> choices = state.placement.ExcludeDomains(delegates, used_servers.at(key));
    if (choices.empty()) choices = delegates;
    const FragmentEntry& entry = state.fragments.at(key).entry;
    const bool leaves_no_holder =
        entry.state == FragmentState::kRemote &&
        state.placement.ExcludeDomains(candidates, {key.home, entry.delegate}).empty();
    orders.push_back({key, choices[loop.GenerateRandom() % choices.size()], leaves_no_holder});
  }
  return orders;
}

RelocationService::RelocationService(RedundancyContext& context)
    : context_(context), permits_(context.loop, kConcurrentFragmentCount) {
  context.HandleCalls(*this, &RelocationService::HandleRelocate);
}

Task<Result<RelocateReply>> RelocationService::HandleRelocate(RelocateRequest request) {
  if (!context_.IsActing()) {
    co_return MakeError(kFencedError, "server={} has its disk", context_.server_id());
  }
  RelocateReply reply;
  reply.relocations.resize(request.orders.size());
  const auto relocate = [&](std::size_t index) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(reply.relocations[index],
                           co_await RelocateFragment(request.file, request.orders[index]));
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(
      co_await TryForEach(request.orders.size(), kConcurrentFragmentCount, relocate));
  co_return reply;
}

Task<Result<Relocation>> RelocationService::RelocateFragment(FileId file, RelocationOrder order) {
  const Semaphore::Permit permit = co_await permits_.Acquire();
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await context_.store.GetFragment(file, order.key));
  if (!stored) co_return Relocation{RestoreOutcome::kAbsent};
  const FragmentEntry& entry = stored->entry;
  if (entry.state == FragmentState::kRemote && !order.replaces_copy) {
    const FetchOptions options;
    const Result<ByteVector> data =
        co_await FetchFragment(context_.peers, entry.delegate, file, entry.fragment, options);
    if (data.ok()) co_return Relocation{RestoreOutcome::kReadable, entry.delegate};
    if (!IsLossError(data.status())) co_return data.status();
  }
  const StoreCopyRequest request{file, entry.fragment};
  const Result<EmptyReply> reply =
      co_await context_.peers.Call(order.delegate, request, kDataCallTimeout);
  if (reply.status().code() == ENOSPC) co_return Relocation{RestoreOutcome::kDiskFull};
  if (IsLossError(reply.status())) {
    SF_CO_ASSIGN_OR_RETURN(const auto current,
                           co_await context_.store.GetFragment(file, order.key));
    co_return Relocation{current ? RestoreOutcome::kUnrecoverable : RestoreOutcome::kAbsent};
  }
  SF_CO_RETURN_IF_ERROR(reply);
  const Record record = PutFragment{file, {entry.fragment, FragmentState::kRemote, order.delegate}};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record));
  RedundancyStatistics& statistics = context_.statistics;
  statistics.rebuilt_bytes += entry.fragment.GetSize();
  statistics.remaining_bytes -= std::min(entry.fragment.GetSize(), statistics.remaining_bytes);
  if (entry.state == FragmentState::kRemote && entry.delegate != order.delegate) {
    // A damaged copy would be listed again.
    const FreeCopiesRequest release{file, std::vector<FragmentKey>(1, order.key),
                                    Dependency{context_.server_id(), context_.options.incarnation}};
    std::ignore = co_await context_.peers.Call(entry.delegate, release, kIndexCallTimeout);
  }
  co_return Relocation{RestoreOutcome::kReadable, order.delegate};
}

}  // namespace stripeflow
