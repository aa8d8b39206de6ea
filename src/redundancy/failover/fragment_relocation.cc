#include "redundancy/failover/fragment_relocation.h"

#include "base/scope_exit.h"
#include "redundancy/reconciler/member_fetch.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentFragmentCount = CopyWindow::kMaxSize;
// More copies run than the window allows if the queued ones would otherwise take longer than this,
// and their calls time out.
constexpr Duration kMaxQueueTime = kDataCallTimeout / 4;

// For each of `keys`, the servers that the other parts of its groups use.
std::map<FragmentKey, std::vector<ServerId>> ListGroupServers(const WindowState& state,
                                                              std::span<const FragmentKey> keys) {
  std::map<FragmentKey, std::vector<ServerId>> servers;
  for (const FragmentKey& key : keys) servers.try_emplace(key);
  for (const HeldGroup& held : state.groups) {
    for (const GroupMember& member : held.group.members) {
      const auto used = servers.find(member.fragment.GetKey());
      if (used == servers.end()) continue;
      for (const HeldRow& row : held.rows) used->second.push_back(row.holder);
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

ServerId ChooseByFreeSpace(EventLoop& loop, const std::vector<ServerId>& servers,
                           const std::map<ServerId, std::uint64_t>& spare_bytes) {
  ServerId chosen = kNoServer;
  std::uint64_t total_weight = 0;
  for (const ServerId server : servers) {
    const std::uint64_t weight = spare_bytes.at(server) + 1;
    total_weight += weight;
    if (loop.GenerateRandom() % total_weight < weight) chosen = server;
  }
  return chosen;
}

std::vector<RelocationOrder> ChooseDelegates(EventLoop& loop, const WindowState& state,
                                             const std::vector<ServerId>& candidates,
                                             std::span<const FragmentKey> keys) {
  const auto used_servers = ListGroupServers(state, keys);
  std::vector<RelocationOrder> orders;
  orders.reserve(keys.size());
  for (const FragmentKey& key : keys) {
    const std::vector<ServerId> delegates = state.placement.ListDelegates(key.home, candidates);
    std::vector<ServerId> choices = state.placement.ExcludeDomains(delegates, used_servers.at(key));
    const auto is_full = [&](ServerId server) { return state.spare_bytes.at(server) == 0; };
    if (!std::ranges::all_of(delegates, is_full)) std::erase_if(choices, is_full);
    if (choices.empty()) choices = delegates;
    const FragmentEntry& entry = state.fragments.at(key).entry;
    const bool leaves_no_holder = entry.state == FragmentState::kRemote &&
                                  state.placement.CountDomains(state.placement.ExcludeDomains(
                                      candidates, {key.home, entry.delegate})) < state.parity_count;
    orders.push_back({key, ChooseByFreeSpace(loop, choices, state.spare_bytes), leaves_no_holder});
  }
  return orders;
}

RelocationService::RelocationService(RedundancyContext& context)
    : context_(context),
      verification_permits_(context.loop, kConcurrentFragmentCount),
      copy_permits_(context.loop, [this] { return GetCopyLimit(); }) {
  context.HandleCalls(*this, &RelocationService::HandleRelocate);
}

Task<Result<RelocateReply>> RelocationService::HandleRelocate(RelocateRequest request) {
  order_count_ += request.orders.size();
  const ScopeExit remove_orders([&] { order_count_ -= request.orders.size(); });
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
  if (order.key.home != context_.server_id()) {
    co_return MakeError(EINVAL, "home={} is not server={}", order.key.home, context_.server_id());
  }
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await context_.store.GetFragment(file, order.key));
  if (!stored) co_return Relocation{RepairOutcome::kAbsent};
  const FragmentEntry& entry = stored->entry;
  SF_CO_RETURN_IF_ERROR(CheckMovable(file, stored));
  const bool is_delegate_absent =
      !context_.IsActing() && context_.peers.view().IsActing(entry.delegate);
  if (entry.state == FragmentState::kRemote && !order.replaces_copy && !is_delegate_absent) {
    const Status status = co_await VerifyCopy(file, entry);
    if (status.ok()) co_return Relocation{RepairOutcome::kReadable, entry.delegate};
    if (!IsLossError(status)) co_return status;
  }
  const Status status = co_await StoreCopy(file, entry.fragment, order.delegate);
  if (status.code() == ENOSPC) co_return Relocation{RepairOutcome::kDiskFull};
  if (IsLossError(status)) {
    SF_CO_ASSIGN_OR_RETURN(const auto current,
                           co_await context_.store.GetFragment(file, order.key));
    co_return Relocation{current ? RepairOutcome::kUnrecoverable : RepairOutcome::kAbsent};
  }
  SF_CO_RETURN_IF_ERROR(status);
  if (!context_.IsActing()) {
    SF_CO_ASSIGN_OR_RETURN(const auto current,
                           co_await context_.store.GetFragment(file, order.key));
    SF_CO_RETURN_IF_ERROR(CheckMovable(file, current));
  }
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
  co_return Relocation{RepairOutcome::kReadable, order.delegate};
}

// See specs/delegate_change.pml.
Status RelocationService::CheckMovable(FileId file,
                                       const std::optional<StoredFragment>& stored) const {
  if (context_.IsActing()) return {};
  if (!stored || stored->entry.state != FragmentState::kRemote)
    return MakeError(kRetryError, "a fragment of file={} is no longer at a delegate", file);
  return context_.CheckNotRevoking(file, stored->entry.fragment.GetKey());
}

Task<Status> RelocationService::VerifyCopy(FileId file, const FragmentEntry& entry) {
  const Semaphore::Permit permit = co_await verification_permits_.Acquire();
  co_return GetStatus(
      co_await FetchFragment(context_.peers, entry.delegate, file, entry.fragment, {}));
}

Task<Status> RelocationService::StoreCopy(FileId file, const Fragment& fragment,
                                          ServerId delegate) {
  const WeightedSemaphore::Permit permit = co_await copy_permits_.Acquire(1);
  const TimePoint start_time = context_.loop.Now();
  const StoreCopyRequest request{file, fragment};
  SF_CO_ASSIGN_OR_RETURN(const StoreCopyReply reply,
                         co_await context_.peers.Call(delegate, request, kDataCallTimeout));
  copy_duration_ += (context_.loop.Now() - start_time - copy_duration_) / 8;
  context_.throttle.NoteDelegateReply(reply.load != ClientLoad::kNone);
  window_.NoteReply(reply.load, order_count_);
  co_return Status();
}

std::size_t RelocationService::GetCopyLimit() const {
  if (!context_.throttle.IsClusterActive()) return kConcurrentFragmentCount;
  return std::clamp<std::size_t>(order_count_ * copy_duration_ / kMaxQueueTime, window_.GetSize(),
                                 kConcurrentFragmentCount);
}

}  // namespace stripeflow
