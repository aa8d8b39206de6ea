#include "redundancy/reconciler/pass_service.h"

#include "base/crc32c.h"
#include "base/scope_exit.h"
#include "redundancy/extents.h"
#include "redundancy/failover/rebuilt_disks.h"
#include "redundancy/reconciler/group_listing.h"
#include "redundancy/reconciler/member_fetch.h"
#include "redundancy/store_access.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxOpenPassCount = 65536;
constexpr std::size_t kMaxAbsenceCount = 1024;
// A disk counts as full below this fraction of free space.
constexpr double kMinFreeFraction = 1.0 / 16;
constexpr std::size_t kConcurrentFragmentCount = 64;
constexpr std::size_t kConcurrentBuildCount = 32;
constexpr std::size_t kMaxWindowFragmentCount = 2048;

// Data of any size can have the checksum of zeros, but a single changed bit always changes a CRC.
SharedBytes MakePlaceholderParity(const ParityGroup& group) {
  ByteVector parity(group.GetSize());
  if (ComputeCrc32c(parity) == group.members.front().fragment.crc) parity.front() = std::byte{1};
  return ShareBytes(std::move(parity));
}

}  // namespace

PassService::PassService(RedundancyContext& context, CatchUp& catch_up, const LateScan& late_scan,
                         FragmentRecovery& recovery, UnconfirmedFragments& unconfirmed,
                         WriterFence& writer_fence, FreeHandler on_free, CopyHandler on_copy)
    : context_(context),
      catch_up_(catch_up),
      late_scan_(late_scan),
      recovery_(recovery),
      unconfirmed_(unconfirmed),
      on_free_(std::move(on_free)),
      on_copy_(std::move(on_copy)),
      regrouped_versions_(context.GetFirstVersion()),
      regrouped_fragments_(context.GetFirstVersion()),
      writer_fence_(writer_fence),
      trim_permits_(context.loop, kConcurrentFragmentCount),
      build_permits_(context.loop, kConcurrentBuildCount) {
  context.HandleCalls(*this, &PassService::HandlePin);
  context.HandleCalls(*this, &PassService::HandleOpenWindow);
  context.HandleCalls(*this, &PassService::HandleExtendWindow);
  context.HandleCalls(*this, &PassService::HandleListGroups);
  context.HandleCalls(*this, &PassService::HandleRepair);
  context.HandleCalls(*this, &PassService::HandleTrim);
  context.HandleCalls(*this, &PassService::HandleBuildGroup);
  context.HandleCalls(*this, &PassService::HandleFree);
}

// Passes that share a fragment both need all its servers, so at most one of them gets past listing
// the groups, and it lists whatever the other has done.
void PassService::AddOpenPass(const PassToken& token, Extent scope) {
  if (open_passes_.size() >= kMaxOpenPassCount)
    EndPasses(open_passes_.begin()->first.first, kAllOffsets);
  EndPasses(token.file, scope);
  open_passes_[{token.file, scope.end()}] = {token.id, scope};
  open_pass_ids_[{token.file, token.id}] = writer_fence_.pin_count();
}

void PassService::EndPasses(FileId file, Extent scope) {
  auto next = open_passes_.upper_bound({file, scope.offset});
  while (next != open_passes_.end() && next->first.first == file &&
         HaveCommonBytes(next->second.scope, scope)) {
    open_pass_ids_.erase({file, next->second.id});
    next = open_passes_.erase(next);
  }
}

Status PassService::CheckToken(const PassToken& token) const {
  if (!open_pass_ids_.contains({token.file, token.id})) {
    return MakeError(kFencedError, "pass={} of file={} is not open", token.id, token.file);
  }
  for (const Dependency& dependency : token.dependencies) {
    SF_RETURN_IF_ERROR(context_.peers.CheckFence(dependency));
  }
  return late_scan_.CheckPass(token.dependencies);
}

Task<Result<PinReply>> PassService::HandlePin(PinRequest request) {
  if (request.key.home != context_.server_id()) {
    co_return MakeError(EINVAL, "home={} is not server={}", request.key.home, context_.server_id());
  }
  SF_CO_RETURN_IF_ERROR(context_.CheckNotRevoking(request.file, request.key));
  writer_fence_.Pin(request.key.version);
  // The writer sends the fragment again in any case, so it need not wait for the file's load.
  if (context_.IsActing()) co_return PinReply{context_.options.incarnation};
  co_await context_.store.WaitForPendingAppends();
  SF_CO_ASSIGN_OR_RETURN(const auto stored,
                         co_await context_.store.GetFragment(request.file, request.key));
  co_return PinReply{context_.options.incarnation, stored.has_value()};
}

Status PassService::AdmitFragment(FileId file, const FragmentKey& key) {
  if (key.home != context_.server_id() || key.version >= context_.GetFirstVersion()) return {};
  writer_fence_.Pin(key.version);
  // The fragment could overtake the record that frees it.
  if (!freeing_keys_.contains({file, key})) return {};
  return MakeError(kRetryError, "the fragment at local_offset={} is being freed", key.offset);
}

// An original is freed only after its trimmed copy has parity, so copies leave half of the store's
// reserve to that.
Task<Result<Window>> PassService::HandleOpenWindow(OpenWindowRequest request) {
  const FileId file = request.token.file;
  SF_CO_RETURN_IF_ERROR(co_await catch_up_.WaitBrieflyUntilCaughtUp(file));
  SF_CO_RETURN_IF_ERROR(ValidateOffsets(request.scope));
  if (request.min_truncate_revision != 0) {
    SF_CO_RETURN_IF_ERROR(co_await ApplyTruncates(file, request.min_truncate_revision));
  }
  AddOpenPass(request.token, request.scope);
  SF_CO_RETURN_IF_ERROR(CheckToken(request.token));
  // After the wait, neither an earlier pass nor a write below the floor can change the listing.
  const Version version_floor = context_.host.GetVersionFloor();
  co_await context_.store.WaitForPendingAppends();
  const auto max_live_count =
      std::clamp<std::size_t>(request.max_live_count, 1, context_.options.page_size);
  const auto max_count = std::min<std::size_t>(request.max_fragment_count, kMaxWindowFragmentCount);
  SF_CO_ASSIGN_OR_RETURN(LocalWindow local,
                         co_await ListExtendedWindow(context_.store, file, context_.server_id(),
                                                     request.range, max_live_count, max_count));
  SF_CO_RETURN_IF_ERROR(co_await MarkAbsentGroups(request.token, local));
  Window window = MakeWindow(request.token, std::move(local), version_floor);
  if (request.finds_placeholder && !context_.IsActing()) {
    SF_CO_ASSIGN_OR_RETURN(window.has_placeholder, co_await HasPlaceholder(context_.store, file));
  }
  co_return window;
}

Task<Status> PassService::ApplyTruncates(FileId file, Revision min_revision) {
  for (bool is_synchronized = false;; is_synchronized = true) {
    SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file));
    if (state.is_deleted) co_return MakeError(ESTALE, "file={} is deleted", file);
    if (state.GetTruncateRevision() >= min_revision) co_return Status();
    if (is_synchronized) {
      co_return MakeError(kRetryError, "file={} lacks the truncate of revision={}", file,
                          min_revision);
    }
    SF_CO_RETURN_IF_ERROR(co_await context_.host.SyncFileEvents());
  }
}

Task<Result<Window>> PassService::HandleExtendWindow(ExtendWindowRequest request) {
  SF_CO_RETURN_IF_ERROR(CheckToken(request.token));
  const Version version_floor = context_.host.GetVersionFloor();
  co_await context_.store.WaitForPendingAppends();
  SF_CO_ASSIGN_OR_RETURN(LocalWindow local,
                         co_await ListKeys(context_.store, request.token.file, request.keys));
  SF_CO_RETURN_IF_ERROR(co_await MarkAbsentGroups(request.token, local));
  co_return MakeWindow(request.token, std::move(local), version_floor);
}

Task<Status> PassService::MarkAbsentGroups(const PassToken& token, LocalWindow& window) {
  if (token.absence_id == 0) co_return Status();
  // No group is in the domain of a member's home.
  if (context_.HasAbsentDisk() && !token.has_several_absent_domains) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(token.file));
  const Version limit = regrouped_versions_.GetLimitBeforeAbsence(token);
  // A group that was built before a truncate to size 0 has no live member.
  std::erase_if(state.truncates, [](const Truncate& truncate) { return truncate.size != 0; });
  if (state.GetVisibleEnd(context_.server_id(), limit) == 0) co_return Status();
  for (WindowFragment& fragment : window.fragments) {
    fragment.may_have_absent_group = fragment.entry.fragment.version < limit;
  }
  co_return Status();
}

// The disks became absent before the first pass that names those absences. See
// specs/absent_versions.pml.
Version PassService::GetAbsenceVersion(std::uint64_t absence_id) {
  if (absence_id == 0) return 0;
  if (absence_versions_.size() >= kMaxAbsenceCount) absence_versions_.clear();
  const Version version =
      absence_versions_.try_emplace(absence_id, context_.host.GetLastVersion() + 1).first->second;
  last_absence_version_ = std::max(last_absence_version_, version);
  return version;
}

Window PassService::MakeWindow(const PassToken& token, LocalWindow local, Version version_floor) {
  for (WindowFragment& fragment : local.fragments) {
    fragment.is_readable = recovery_.IsReadable(token.file, fragment.entry);
    fragment.is_fenced = writer_fence_.IsFenced(fragment.entry.fragment.version);
    fragment.is_expired = writer_fence_.IsExpired(fragment.entry.fragment.version);
  }
  const StoreStatistics space = context_.store.GetStatistics();
  return {.end = local.end,
          .fragments = std::move(local.fragments),
          .incarnation = context_.options.incarnation,
          .version_floor = version_floor,
          .is_repairing = context_.repair.IsRepairing() || context_.HasAbsentDisk() ||
                          context_.HasLostRecordsOf(token.file),
          .spare_bytes = GetSpareBytes(context_.store),
          .is_full = space.available_bytes < kMinFreeFraction * space.capacity_bytes,
          .next_offset = local.next_offset,
          .absence_version = GetAbsenceVersion(token.absence_id),
          .last_absence_version = last_absence_version_};
}

Status PassService::RaiseFences(const PassToken& token) {
  SF_RETURN_IF_ERROR(CheckToken(token));
  for (const Dependency& current : token.dependencies) context_.peers.RaiseFence(current);
  return {};
}

Task<Result<GroupPage>> PassService::HandleListGroups(ListGroupsRequest request) {
  // After the wait, no writer's group with a fenced member can appear.
  SF_CO_RETURN_IF_ERROR(RaiseFences(request.token));
  if (request.fences_writers) writer_fence_.Raise(request.token.file);
  co_await context_.store.WaitForPendingAppends();
  co_return co_await ListGroupsInRanges(context_.store, request.token.file, request.ranges);
}

Task<Result<RepairFragmentsReply>> PassService::HandleRepair(RepairFragmentsRequest request) {
  SF_CO_RETURN_IF_ERROR(CheckToken(request.token));
  RepairFragmentsReply reply;
  reply.outcomes.resize(request.keys.size());
  const auto repair = [&](std::size_t index) -> Task<Status> {
    const Result<RepairOutcome> outcome =
        co_await recovery_.RepairFragment(request.token.file, request.keys[index]);
    if (outcome.status().code() != ENOSPC) SF_CO_RETURN_IF_ERROR(outcome.status());
    reply.outcomes[index] = outcome.ok() ? *outcome : RepairOutcome::kDiskFull;
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(request.keys.size(), kConcurrentFragmentCount, repair));
  co_return reply;
}

Task<Result<TrimReply>> PassService::HandleTrim(TrimRequest request) {
  SF_CO_RETURN_IF_ERROR(CheckToken(request.token));
  // Every home of a new group gets this call first.
  for (const FragmentKey& key : request.member_keys) {
    SF_CO_RETURN_IF_ERROR(context_.CheckNotRevoking(request.token.file, key));
  }
  regrouped_versions_.NotePass(request.token, context_.host.AllocateVersion());
  regrouped_fragments_.Add(request.token.file, request.member_keys);
  // A member that ObsoleteExchange is freeing must be gone before the holder fetches it.
  co_await context_.store.WaitForPendingAppends();
  TrimReply reply;
  reply.copies.resize(request.orders.size());
  const auto trim = [&](std::size_t index) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(reply.copies[index],
                           co_await StoreTrimmedCopy(request.token, request.orders[index]));
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await TryForEach(request.orders.size(), kConcurrentFragmentCount, trim));
  reply.position = context_.store.GetPosition();
  co_return reply;
}

Task<Result<Fragment>> PassService::StoreTrimmedCopy(const PassToken& token,
                                                     const TrimOrder& order) {
  const Semaphore::Permit permit = co_await trim_permits_.Acquire();
  if (GetSpareBytes(context_.store) == 0)
    co_return MakeError(ENOSPC, "no room for a copy and its parity");
  SF_CO_ASSIGN_OR_RETURN(const auto original,
                         co_await context_.store.GetFragment(token.file, order.key));
  if (!original) co_return MakeError(ENOENT, "no fragment to trim at offset={}", order.key.offset);
  Fragment copy{
      .home = order.key.home, .version = order.key.version, .extents = order.live_extents};
  SF_CO_RETURN_IF_ERROR(ValidateFragment(copy, context_.settings.chunk_size));
  SF_CO_ASSIGN_OR_RETURN(SharedBytes data, co_await recovery_.ReadOrRecover(
                                               token.file, order.key, IoPriority::kBackground));
  SF_CO_ASSIGN_OR_RETURN(ByteVector live_data,
                         CopyExtents(original->entry.fragment, data.view, copy.extents));
  data = ShareBytes(std::move(live_data));
  copy.tag = context_.host.AllocateVersion();
  copy.crc = ComputeCrc32c(data.view);
  const Record record = PutFragment{token.file, {copy}};
  SF_CO_RETURN_IF_ERROR(CheckToken(token));
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record, data));
  on_copy_(token.file, copy.GetKey());
  co_return copy;
}

Task<Result<EmptyReply>> PassService::HandleBuildGroup(BuildGroupRequest request) {
  ParityGroup group{request.group, std::move(request.members)};
  SF_CO_RETURN_IF_ERROR(ValidateGroup(group, context_.server_id(), context_.settings.chunk_size));
  if (request.sources.size() > group.members.size()) {
    co_return MakeError(EINVAL, "source_count={} exceeds member_count={}", request.sources.size(),
                        group.members.size());
  }
  const Semaphore::Permit permit = co_await build_permits_.Acquire();
  SF_CO_RETURN_IF_ERROR(CheckToken(request.token));
  SharedBytes parity;
  if (group.id < kPlaceholderIdLimit) {
    parity = MakePlaceholderParity(group);
  } else {
    SF_CO_ASSIGN_OR_RETURN(
        parity, co_await ComputeParity(context_, request.token.file, group, IoPriority::kBackground,
                                       request.sources));
  }
  group.crc = ComputeCrc32c(parity.view);
  const Record record = PutGroup{request.token.file, std::move(group)};
  SF_CO_RETURN_IF_ERROR(CheckToken(request.token));
  SF_CO_RETURN_IF_ERROR(co_await AppendRecord(context_, record, parity));
  context_.statistics.protected_bytes += parity.view.size();
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> PassService::HandleFree(FreeRequest request) {
  const FileId file = request.token.file;
  const Extent offsets = request.offsets;
  SF_CO_RETURN_IF_ERROR(ValidateOffsets(offsets));
  SF_CO_RETURN_IF_ERROR(co_await FreeRecords(std::move(request)));
  on_free_(file, offsets);
  co_return EmptyReply{};
}

Task<Status> PassService::FreeRecords(FreeRequest request) {
  const FileId file = request.token.file;
  SF_CO_RETURN_IF_ERROR(CheckToken(request.token));
  // The pass may have seen them as fenced or expired. Ending it at each pin would let the slow
  // writers of a shared file end every pass.
  const std::uint64_t pin_count = open_pass_ids_.at({file, request.token.id});
  const std::size_t pinned_count = std::erase_if(request.fragments, [&](const FragmentKey& key) {
    return writer_fence_.IsPinnedSince(key.version, pin_count);
  });
  std::vector<Record> records;
  records.reserve(request.groups.size() + request.fragments.size());
  context_.freed_group_count += request.groups.size();
  unconfirmed_.NoteFreeing(file, request.fragments);
  for (const GroupId id : request.groups) records.emplace_back(FreeGroup{file, id});
  for (const FragmentKey& key : request.fragments) records.emplace_back(FreeFragment{file, key});
  std::vector<decltype(freeing_keys_)::iterator> entries;
  for (const FragmentKey& key : request.fragments) {
    if (key.version < context_.GetFirstVersion())
      entries.push_back(freeing_keys_.emplace(file, key));
  }
  const ScopeExit erase_entries([&] {
    for (const auto& entry : entries) freeing_keys_.erase(entry);
  });
  SF_CO_RETURN_IF_ERROR(co_await AppendRecords(context_, std::move(records)));
  context_.recent_ranges.Note(file, request.offsets);
  for (const FragmentKey& key : request.fragments) recovery_.ForgetUnrecoverable(file, key);
  context_.statistics.freed_record_count += request.groups.size() + request.fragments.size();
  if (pinned_count == 0) co_return Status();
  co_return MakeError(kFencedError, "writers have pinned fragment_count={} of file={}",
                      pinned_count, file);
}

}  // namespace stripeflow
