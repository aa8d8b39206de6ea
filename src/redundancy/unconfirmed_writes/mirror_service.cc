#include "redundancy/unconfirmed_writes/mirror_service.h"

#include <algorithm>
#include "redundancy/reconciler/member_fetch.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentMirrorCount = 32;

FoundRow DescribeRow(const ParityGroup& group) {
  FoundRow row{group.id, group.members.size() == 1};
  for (const GroupMember& member : group.members) {
    row.member_servers.push_back(member.fragment.home);
    if (member.delegate) row.member_servers.push_back(member.delegate->server);
  }
  return row;
}

}  // namespace

MirrorService::MirrorService(RedundancyContext& context, PassService& passes,
                             ChangeTracker& tracker)
    : context_(context),
      passes_(passes),
      tracker_(tracker),
      permits_(context.loop, kConcurrentMirrorCount) {
  context.HandleCalls(*this, &MirrorService::HandleFindGroup);
  context.HandleCalls(*this, &MirrorService::HandleFreeRow);
  context.HandleCalls(*this, &MirrorService::HandleMirror);
}

Task<Result<FindGroupReply>> MirrorService::HandleFindGroup(FindGroupRequest request) {
  const Dependency home{request.key.home, request.home_incarnation};
  if (request.fences_groups) {
    context_.peers.RaiseFence(home);
    passes_.writer_fence().Raise(request.file);
    passes_.EndPasses(request.file, {std::min(request.key.offset, kMaxFileSize - 1), 1});
    ++fence_count_;
    co_await context_.store.WaitForPendingAppends();
  }
  FindGroupReply reply{
      .lacks_records = context_.HasAbsentDisk() || context_.HasLostRecordsOf(request.file),
      .may_have_restarted = !start_versions_.IsIssuedAfterStart(request.key)};
  if (!context_.IsActing()) {
    SF_CO_ASSIGN_OR_RETURN(const auto groups,
                           co_await FindGroups(context_.store, request.file, request.key));
    std::ranges::transform(groups, std::back_inserter(reply.rows), DescribeRow);
  }
  // After the lookup: a later incarnation fences this server before it has anything freed here.
  SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence(home));
  co_return reply;
}

Task<Result<EmptyReply>> MirrorService::HandleFreeRow(FreeRowRequest request) {
  if (context_.IsActing()) co_return MakeNoDiskError(context_.server_id());
  SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence({request.key.home, request.home_incarnation}));
  ++context_.freed_group_count;
  const Record record = FreeGroup{request.file, request.group};
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record));
  context_.recent_ranges.Note(request.file, request.key);
  ++context_.statistics.freed_record_count;
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> MirrorService::HandleMirror(MirrorRequest request) {
  const Fragment& fragment = request.member.fragment;
  ParityGroup group{.id = request.group, .crc = fragment.crc};
  group.members.push_back(request.member);
  SF_CO_RETURN_IF_ERROR(ValidateGroup(group, context_.server_id(), context_.settings.chunk_size));
  const Semaphore::Permit permit = co_await permits_.Acquire();
  // An earlier request may have outlasted its read. A wider row needs the others of its group.
  SF_CO_ASSIGN_OR_RETURN(const auto groups,
                         co_await FindGroups(context_.store, request.file, fragment.GetKey()));
  const auto is_sufficient = [this](const ParityGroup& held) {
    return held.members.size() == 1 || context_.settings.parity_count == 1;
  };
  if (std::ranges::any_of(groups, is_sufficient)) co_return EmptyReply{};
  // The home refuses the fetch during a revocation, and a later one raises `fence_count_`.
  const std::uint64_t fence_count = fence_count_;
  const FetchOptions options{.priority = IoPriority::kForeground, .allows_recovery = true};
  SF_CO_ASSIGN_OR_RETURN(ByteVector data, co_await FetchFragment(context_.peers, fragment.home,
                                                                 request.file, fragment, options));
  if (fence_count_ != fence_count) {
    co_return MakeError(kRetryError, "a fragment was revoked during the fetch of the mirror");
  }
  SF_CO_RETURN_IF_ERROR(context_.peers.CheckFence({fragment.home, request.home_incarnation}));
  tracker_.NoteResentGroup(request.file, fragment.GetKey());
  const Record record = PutGroup{request.file, std::move(group)};
  const SharedBytes parity = ShareBytes(std::move(data));
  const Status status = co_await AppendRecord(context_, record, parity);
  // EIO would tell the home that the fragment is lost.
  if (status.code() == EIO) co_return Status(kRetryError, status.message());
  SF_CO_RETURN_IF_ERROR(status);
  context_.statistics.protected_bytes += parity.view.size();
  co_return EmptyReply{};
}

}  // namespace stripeflow
