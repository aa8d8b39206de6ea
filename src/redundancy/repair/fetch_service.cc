#include "redundancy/repair/fetch_service.h"

#include "base/crc32c.h"
#include "redundancy/reconciler/member_fetch.h"
#include "redundancy/reconciler/window_plan.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr std::size_t kReadPermitCount = 128;
constexpr std::size_t kRecoveryPermitCount = 64;
constexpr std::size_t kReconstructPermitCount = 32;

IoPriority GetPriority(bool is_background) {
  return is_background ? IoPriority::kBackground : IoPriority::kForeground;
}

// Attaches `data` to the reply, and keeps `permit` until the data is sent.
void SetReplyPayload(CallContext& call, SharedBytes data, std::shared_ptr<void> permit) {
  using Owners = std::pair<std::shared_ptr<const void>, std::shared_ptr<void>>;
  call.reply_payload = {
      {data.view, std::make_shared<const Owners>(std::move(data.owner), std::move(permit))}};
}

Status MakeNoGroupError(FileId file, const FragmentKey& key) {
  return MakeError(ENOENT, "file={} has no group with home={} and offset={} on this server", file,
                   key.home, key.offset);
}

// Zeros in a placeholder can pass the checksum of its member.
Status CheckUsableParity(const ParityGroup& group, ByteView parity) {
  const auto is_zero = [](std::byte value) { return value == std::byte{0}; };
  if (!IsPlaceholder(group) || !std::ranges::all_of(parity, is_zero)) return {};
  return MakeError(EIO, "group={} is the placeholder of a lost fragment", group.id);
}

}  // namespace

FetchService::FetchService(RedundancyContext& context, FragmentRecovery& recovery)
    : context_(context),
      recovery_(recovery),
      read_budget_(context.loop, kReadPermitCount),
      parity_budget_(context.loop, kReadPermitCount),
      recovery_budget_(context.loop, kRecoveryPermitCount),
      reconstruct_budget_(context.loop, kReconstructPermitCount),
      forward_budget_(context.loop, kRecoveryPermitCount) {
  context.HandleCalls(*this, &FetchService::HandleFetchFragment);
  context.HandleCalls(*this, &FetchService::HandleFetchParity);
  context.HandleCalls(*this, &FetchService::HandleReconstruct);
}

// Background reads are neither cached nor prefetched, which a repair needs on a disk with few IOPS.
// The store's own policy cannot see that: a peer gains nothing from prefetching while another one
// holds the rebuild back.
IoPriority FetchService::GetDiskPriority(IoPriority priority, bool is_sequential) const {
  if (context_.throttle.IsForegroundActive()) return priority;
  return is_sequential ? IoPriority::kSequential : IoPriority::kForeground;
}

Task<Result<EmptyReply>> FetchService::HandleFetchFragment(CallContext& call,
                                                           FetchFragmentRequest request) {
  const IoPriority priority = GetPriority(request.is_background);
  if (!request.is_background) context_.throttle.NoteForegroundRequest();
  const bool was_scanning = context_.repair.IsScanningAfterReturn();
  ReplyBudget& budget = request.allows_recovery ? recovery_budget_ : read_budget_;
  SF_CO_ASSIGN_OR_RETURN(auto permit, co_await budget.Acquire(call.session, priority));
  Task<Result<SharedBytes>> read =
      request.allows_recovery ? recovery_.ReadOrRecover(request.file, request.key, priority)
                              : ReadFragmentData(context_.store, request.file, request.key,
                                                 GetDiskPriority(priority, request.is_sequential));
  Result<SharedBytes> data = co_await read;
  const bool is_absent = data.status().code() == ENOENT;
  const bool may_have_copy =
      is_absent || (data.status().code() == EIO && context_.repair.has_unverified_data());
  if (may_have_copy && request.key.home == context_.server_id()) {
    if (was_scanning && is_absent) {
      co_return MakeError(kRetryError, "server={} is catching up", context_.server_id());
    }
    if (!request.allows_recovery) {
      permit = nullptr;
      SF_CO_ASSIGN_OR_RETURN(permit, co_await forward_budget_.Acquire(call.session, priority));
      data = co_await FetchFromDelegate(request, data.status());
    }
  }
  SF_CO_RETURN_IF_ERROR(data);
  if (request.is_background && !request.allows_recovery)
    context_.throttle.AddRepairBytes(data->view.size());
  SetReplyPayload(call, std::move(*data), std::move(permit));
  co_return EmptyReply{};
}

Task<Result<SharedBytes>> FetchService::FetchFromDelegate(const FetchFragmentRequest& request,
                                                          Status error) {
  SF_CO_ASSIGN_OR_RETURN(const auto stored,
                         co_await context_.store.GetFragment(request.file, request.key));
  // An acting owner may have listed the fragment while its delegate was silent.
  const bool is_rebuilt = context_.GetShardState().is_rebuilt;
  if (!stored || (stored->entry.state == FragmentState::kMissing && !is_rebuilt)) co_return error;
  const FetchOptions options{.priority = GetPriority(request.is_background)};
  if (stored->entry.state == FragmentState::kRemote) {
    Result<ByteVector> data = co_await FetchFragment(context_.peers, stored->entry.delegate,
                                                     request.file, stored->entry.fragment, options);
    if (data.ok()) co_return ShareBytes(std::move(*data));
    if (data.status().code() != ENOENT) co_return data.status();
  } else if (error.code() == EIO || is_rebuilt) {
    Result<ByteVector> data =
        co_await recovery_.FetchOtherCopy(request.file, stored->entry, options.priority);
    if (data.ok()) co_return ShareBytes(std::move(*data));
    if (!IsLossError(data.status())) co_return data.status();
  }
  // It may have been pulled back or repaired meanwhile.
  co_return co_await ReadFragmentData(context_.store, request.file, request.key, options.priority);
}

Task<Result<ParityGroup>> FetchService::HandleFetchParity(CallContext& call,
                                                          FetchParityRequest request) {
  const FileId file = request.file;
  const IoPriority priority = GetPriority(request.is_background);
  SF_CO_ASSIGN_OR_RETURN(auto permit, co_await parity_budget_.Acquire(call.session, priority));
  SF_CO_ASSIGN_OR_RETURN(auto groups, co_await FindGroups(context_.store, file, request.member));
  if (request.group)
    std::erase_if(groups, [&](const ParityGroup& group) { return group.id != *request.group; });
  if (groups.empty()) co_return MakeNoGroupError(file, request.member);
  SF_CO_ASSIGN_OR_RETURN(SharedBytes parity,
                         co_await ReadParityData(context_.store, file, groups[0].id, priority));
  SF_CO_RETURN_IF_ERROR(CheckUsableParity(groups[0], parity.view));
  SetReplyPayload(call, std::move(parity), std::move(permit));
  co_return std::move(groups[0]);
}

Task<Result<EmptyReply>> FetchService::HandleReconstruct(CallContext& call,
                                                         ReconstructRequest request) {
  const IoPriority priority = GetPriority(request.is_background);
  SF_CO_ASSIGN_OR_RETURN(auto groups,
                         co_await FindGroups(context_.store, request.file, request.key));
  if (groups.empty()) co_return MakeNoGroupError(request.file, request.key);
  SF_CO_ASSIGN_OR_RETURN(auto permit, co_await reconstruct_budget_.Acquire(call.session, priority));
  Status error = MakeError(EIO, "the parity group has lost more members than it has rows");
  for (ParityGroup& group : groups) {
    Result<ByteVector> data =
        co_await ReconstructMember(request.file, std::move(group), request.key, priority);
    if (data.ok()) {
      SetReplyPayload(call, ShareBytes(std::move(*data)), std::move(permit));
      co_return EmptyReply{};
    }
    if (data.status().code() == ESTALE) co_return data.status();
    // Only the caller's own timeout may look like one.
    if (!IsLossError(data.status())) error = Status(kRetryError, data.status().message());
  }
  co_return error;
}

Task<Result<ByteVector>> FetchService::ReconstructMember(FileId file, ParityGroup group,
                                                         FragmentKey key, IoPriority priority) {
  const GroupMember* target = FindMember(group, key);
  if (target == nullptr) co_return MakeNoGroupError(file, key);
  // A home repairs its fragments in the order of the logs. An acting owner goes file by file, and
  // prefetching would then read each disk up to eight times.
  const FetchOptions options{.priority = priority,
                             .is_sequential = priority == IoPriority::kBackground &&
                                              !context_.peers.view().IsActing(key.home)};
  const IoPriority disk_priority = GetDiskPriority(priority, options.is_sequential);
  SF_CO_ASSIGN_OR_RETURN(SharedBytes parity,
                         co_await ReadParityData(context_.store, file, group.id, disk_priority));
  SF_CO_RETURN_IF_ERROR(CheckUsableParity(group, parity.view));
  if (priority == IoPriority::kBackground) context_.throttle.AddRepairBytes(parity.view.size());
  ByteVector data(parity.view.begin(), parity.view.end());
  parity = {};  // Unpins the cache before waiting for other servers.
  const auto fetch_other_row = [&](GroupId id) {
    return FetchRow(file, id, target->fragment, priority);
  };
  const ReconstructionSources sources{MakeFetcher(context_.peers, file, options),
                                      kMemberFetchConcurrency, context_.settings.parity_count,
                                      fetch_other_row};
  co_return co_await ReconstructFragment(context_.loop, target->fragment, group, std::move(data),
                                         sources);
}

Task<Result<ByteVector>> FetchService::FetchRow(FileId file, GroupId id, const Fragment& member,
                                                IoPriority priority) {
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(file));
  std::vector<ServerId> servers = layout->servers;
  std::erase(servers, context_.server_id());
  const FetchParityRequest request{file, member.GetKey(), priority == IoPriority::kBackground, id};
  const auto ask_holder = [this, &request](ServerId holder) -> Task<Result<ByteVector>> {
    ByteVector data;
    SF_CO_ASSIGN_OR_RETURN(const ParityGroup row,
                           co_await context_.peers.Call(holder, request, kFetchTimeout, &data));
    if (ComputeCrc32c(data) == row.crc) co_return data;
    co_return MakeError(EIO, "group={} from holder={} fails its checksum", row.id, holder);
  };
  co_return co_await SearchHolders<ByteVector>(context_.loop, servers, member,
                                               /*trusts_hint=*/false, ask_holder);
}

}  // namespace stripeflow
