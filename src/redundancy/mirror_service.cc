#include "redundancy/mirror_service.h"

#include "redundancy/member_fetch.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentMirrorCount = 32;

}  // namespace

MirrorService::MirrorService(RedundancyContext& context, ChangeTracker& tracker)
    : context_(context), tracker_(tracker), permits_(context.loop, kConcurrentMirrorCount) {
  context.HandleCalls(*this, &MirrorService::HandleFindGroup);
  context.HandleCalls(*this, &MirrorService::HandleMirror);
}

Task<Result<EmptyReply>> MirrorService::HandleFindGroup(FindGroupRequest request) {
  if (context_.IsActing()) co_return MakeNoDiskError(context_.server_id());
  SF_CO_ASSIGN_OR_RETURN(const auto groups,
                         co_await FindGroups(context_.store, request.file, request.key));
  if (!groups.empty()) co_return EmptyReply{};
  co_return MakeError(ENOENT, "no group has the fragment at local_offset={}", request.key.offset);
}

Task<Result<EmptyReply>> MirrorService::HandleMirror(MirrorRequest request) {
  const Fragment& fragment = request.member.fragment;
  ParityGroup group{.id = context_.loop.GenerateRandom() | kPlaceholderIdLimit,
                    .crc = fragment.crc};
  group.members.push_back(request.member);
  SF_CO_RETURN_IF_ERROR(ValidateGroup(group, context_.server_id(), context_.settings.chunk_size));
  const Semaphore::Permit permit = co_await permits_.Acquire();
  // An earlier request may have outlasted its read.
  SF_CO_ASSIGN_OR_RETURN(const auto groups,
                         co_await FindGroups(context_.store, request.file, fragment.GetKey()));
  if (!groups.empty()) co_return EmptyReply{};
  const FetchOptions options{.priority = IoPriority::kForeground, .allows_recovery = true};
  SF_CO_ASSIGN_OR_RETURN(ByteVector data, co_await FetchFragment(context_.peers, fragment.home,
                                                                 request.file, fragment, options));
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
