#include "server/control/control_service.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "base/task_group.h"
#include "protocol/mode_age.h"
#include "server/control/migration_service.h"
#include "server/control/seek.h"
#include "server/control/size_batch_service.h"
#include "server/membership/membership.h"
#include "server/membership/peer_position_table.h"
#include "server/membership/position_publisher.h"
#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

// Retries would compete with the catch-up. It is below the time after which a client sends probes.
constexpr Duration kCatchUpTimeout = 2500ms;

template <typename Reply>
Task<Result<Reply>> ReturnError(Status error) {
  co_return error;
}

}  // namespace

template <typename Request, typename... SessionId>
void ControlService::RegisterHandler(
    Task<Result<typename Request::Reply>> (ControlService::*method)(Request, SessionId...)) {
  context_.service.HandleCalls<Request>(
      [this, method]([[maybe_unused]] CallContext& call, Request request) {
        Status status = context_.lease.Check();
        if (!status.ok()) return ReturnError<typename Request::Reply>(std::move(status));
        return (this->*method)(std::move(request), SessionId{call.session->id()}...);
      });
}

ControlService::ControlService(const ServerContext& context, FileEventApplier& events)
    : context_(context), events_(events) {
  RegisterHandler(&ControlService::GrantWriteVersion);
  RegisterHandler(&ControlService::GrantBufferedVersion);
  RegisterHandler(&ControlService::ReleaseBufferedVersion);
  RegisterHandler(&ControlService::GrantTruncateVersion);
  RegisterHandler(&ControlService::CommitWrite);
  RegisterHandler(&ControlService::CommitLocations);
  RegisterHandler(&ControlService::GetSize);
  RegisterHandler(&ControlService::AnnounceTruncate);
  RegisterHandler(&ControlService::WaitForWatchers);
  RegisterHandler(&ControlService::GetChanges);
  RegisterHandler(&ControlService::UpdateReadLease);
  RegisterHandler(&ControlService::Seek);
  RegisterMigrationHandlers(context_);
  RegisterSizeBatchHandler(context_);
}

Task<Result<VersionGrant>> ControlService::GrantWriteVersion(VersionRequest request,
                                                             std::uint64_t session_id) {
  SF_CO_ASSIGN_OR_RETURN(VersionGrant grant,
                         context_.versions.GrantWriteVersion(request.file, request.end_offset));
  grant.mode_age_us = GetModeAgeUs(context_.appends.ListAppends(request.file));
  if (context_.versions.MayReceiveBufferedWrite(request.file, session_id)) {
    // An end offset of 0 delays no append, but a replacement of mapped pages gives way.
    grant.buffered_end_offset = grant.buffered_end_offset.value_or(0);
  } else if (!context_.versions.MayReceiveBufferedWrite(request.file, /*session_id=*/0)) {
    grant.buffered_end_offset.reset();
  }
  co_return grant;
}

Task<Result<BufferedGrant>> ControlService::GrantBufferedVersion(BufferedVersionRequest request,
                                                                 std::uint64_t session_id) {
  SF_CO_ASSIGN_OR_RETURN(BufferedGrant reply, context_.versions.GrantBufferedVersion(
                                                  request.file, session_id, request.end_offset));
  reply.grant.mode_age_us = GetModeAgeUs(context_.appends.ListAppends(request.file));
  co_return reply;
}

Task<Result<EmptyReply>> ControlService::ReleaseBufferedVersion(
    ReleaseBufferedVersionRequest request) {
  context_.versions.ReleaseBufferedVersion(request.file, request.version);
  co_return EmptyReply();
}

Task<Result<TruncateGrant>> ControlService::GrantTruncateVersion(TruncateVersionRequest request) {
  if (request.write_hold_ms > kMaxWriteHoldMs) {
    co_return MakeError(EINVAL, "write_hold_ms={} exceeds {}", request.write_hold_ms,
                        kMaxWriteHoldMs);
  }
  const Duration write_hold = request.write_hold_ms * 1ms;
  if (!request.size) co_return context_.versions.GrantTruncateVersion(request.file, write_hold);
  // Until then, the state may lack a damage mark.
  const bool is_caught_up = context_.redundancy.IsCaughtUp();
  SF_CO_ASSIGN_OR_RETURN(FileState state, co_await context_.store.GetFileState(request.file));
  TruncateGrant grant = context_.versions.GrantTruncateVersion(request.file, write_hold);
  grant.write_time_ns = state.GetWriteTime();
  grant.smaller_truncate_count = std::ranges::count_if(state.truncates, [&](const Truncate& kept) {
    return !kept.hides_nothing && kept.size < *request.size;
  });
  // A later revision than the expected one may be that of a truncate that a restored etcd lacks.
  grant.hides_nothing = is_caught_up && state.GetTruncateRevision() <= request.expected_revision &&
                        context_.versions.ComputeDataEnd(request.file, context_.server_id,
                                                         std::move(state)) <= *request.size;
  SF_CO_RETURN_IF_ERROR(context_.lease.Check());
  co_return grant;
}

Task<Result<CommitReply>> ControlService::CommitWrite(CommitRequest request,
                                                      std::uint64_t session_id) {
  if (context_.is_acting) co_return MakeNoDiskError(context_.server_id);
  if (request.marks.size() > kMaxMarkCount || request.dependencies.size() > kMaxServerSetSize ||
      request.positions.size() > kMaxCommitPositionCount) {
    co_return MakeError(
        EINVAL, "mark_count={}, dependency_count={} or position_count={} is too large",
        request.marks.size(), request.dependencies.size(), request.positions.size());
  }
  if (!request.marks.empty()) {
    if (context_.existence.NeedsCheck(request.file))
      SF_CO_RETURN_IF_ERROR(co_await context_.existence.CheckFile(request.file));
    SF_CO_RETURN_IF_ERROR(CheckMarks(request));
  }
  // The appends follow these checks without a suspension, and so share a flush.
  for (const Dependency& dependency : request.dependencies) {
    SF_CO_RETURN_IF_ERROR(context_.redundancy.CheckFence(dependency));
    SF_CO_RETURN_IF_ERROR(context_.redundancy.CheckDomains(request.domain_revision));
  }
  CommitReply reply;
  reply.fenced_positions =
      context_.peer_positions.ListFencedPositions(request.positions, context_.membership.view());
  if (!reply.fenced_positions.empty()) co_return reply;
  std::optional<RunningTask<Result<Commit>>> positions;
  if (auto record = context_.peer_positions.AddPositions(std::move(request.positions)))
    positions.emplace(context_.loop,
                      CommitRecord(context_.loop, context_.store, std::move(*record)));
  if (!request.marks.empty()) {
    SF_CO_ASSIGN_OR_RETURN(reply.ack, co_await CommitMarks(request, session_id));
  }
  if (positions) SF_CO_RETURN_IF_ERROR(co_await positions->Wait());
  if (request.awaits_publication) {
    const TimePoint deadline = context_.loop.Now() + kPublicationTimeout;
    SF_CO_RETURN_IF_ERROR(co_await context_.publisher.WaitUntilWriteIsPublished(deadline));
  }
  co_return reply;
}

Status ControlService::CheckMarks(const CommitRequest& request) const {
  for (const SizeMark& mark : request.marks) SF_RETURN_IF_ERROR(context_.CheckMark(mark));
  // Writes to other homes would wait for the unknown watches too, so they choose another server.
  // All marks of one write have the same end.
  const auto is_foreign = [&](const SizeMark& mark) {
    return std::ranges::none_of(request.marks, [&](const SizeMark& other) {
      return other.home == context_.server_id && other.end == mark.end;
    });
  };
  if (context_.size_watches.HasUnknownWatches() && !request.dependencies.empty() &&
      std::ranges::any_of(request.marks, is_foreign)) {
    return MakeError(kNoDiskError,
                     "server={} has just started, and takes no other home's size mark",
                     context_.server_id);
  }
  return context_.seals.CheckWritable(request.file);
}

Task<Result<WriteAck>> ControlService::CommitMarks(CommitRequest& request,
                                                   std::uint64_t session_id) {
  const std::uint64_t end = std::ranges::max(request.marks, {}, &SizeMark::end).end;
  UpdateFile record =
      ServerContext::MakeMarkRecord(request.file, std::move(request.marks), request.write_time_ns);
  context_.redundancy.NoteMarks(record, request.dependencies);
  SF_CO_ASSIGN_OR_RETURN(const Commit commit,
                         co_await CommitChange(request.file, std::move(record)));
  SF_CO_RETURN_IF_ERROR(context_.seals.CheckCommit(request.file, commit));
  const bool has_pending_notices =
      context_.size_watches.SendNotices(request.file, {commit.truncate_revision, end}, session_id);
  co_return WriteAck{.position = commit.position,
                     .truncate_revision = commit.truncate_revision,
                     .load = GetWriteLoad(),
                     .appends = context_.appends.ListAppends(request.file),
                     .has_pending_notices = has_pending_notices,
                     .write_time_ns = commit.write_time_ns,
                     .reported_times = context_.reported_times.GetTimes(request.file)};
}

Task<Result<EmptyReply>> ControlService::AnnounceTruncate(AnnounceTruncateRequest request,
                                                          std::uint64_t session_id) {
  if (request.size == kWriteBackOnlySize || request.size == kOwnerChangeSize) {
    context_.size_watches.SendAttributeNotices(request.file, request.size, session_id);
    co_await context_.size_watches.WaitForWatchers(request.file, session_id, TimePoint::max());
    co_return EmptyReply();
  }
  SF_CO_RETURN_IF_ERROR(co_await events_.WaitForRevision(request.revision));
  context_.size_watches.RecordAnnouncement(request.file, request.revision);
  // After a restore of etcd, only the disks have the truncate, and without parity none is scanned.
  if (context_.membership.view().settings.redundancy == Redundancy::kNone)
    SF_CO_RETURN_IF_ERROR(co_await context_.WaitUntilPublished());
  context_.size_watches.SendPageNotices(request.file, {.offset = request.size}, session_id);
  if (context_.size_watches.SendNotices(request.file, {request.revision}, session_id)) {
    co_await context_.size_watches.WaitForWatchers(request.file, session_id, TimePoint::max());
  }
  co_return EmptyReply();
}

Task<Result<WaitForWatchersReply>> ControlService::WaitForWatchers(WaitForWatchersRequest request,
                                                                   std::uint64_t session_id) {
  const bool have_ended = co_await context_.size_watches.WaitForWatchers(
      request.file, session_id, context_.loop.Now() + kNoticeTimeout);
  co_return WaitForWatchersReply{.has_pending_notices = !have_ended};
}

Task<Result<WriteAck>> ControlService::CommitLocations(LocationRequest request,
                                                       std::uint64_t session_id) {
  if (request.locations.empty() || request.locations.size() > kMaxFlowChunkCount) {
    co_return MakeError(EINVAL, "location_count={} is not between 1 and {}",
                        request.locations.size(), kMaxFlowChunkCount);
  }
  if (context_.existence.NeedsCheck(request.file))
    SF_CO_RETURN_IF_ERROR(co_await context_.existence.CheckFile(request.file));
  while (context_.changes.RevokeLeases(request.file) > context_.loop.Now()) {
    co_await SleepUntil(context_.loop, context_.changes.GetRevokedExpiry(request.file));
  }
  std::vector<Task<Result<Commit>>> appends;
  for (FragmentLocation& location : request.locations) {
    SF_CO_RETURN_IF_ERROR(CheckLocation(request, location));
    appends.push_back(CommitLocation(request.file, std::move(location), session_id));
  }
  const std::vector<Result<Commit>> commits = co_await WhenAll(std::move(appends));
  WriteAck ack{.load = GetWriteLoad(), .appends = context_.appends.ListAppends(request.file)};
  ack.has_pending_notices = context_.size_watches.HasPendingNotices(request.file, session_id);
  for (const Result<Commit>& commit : commits) {
    SF_CO_RETURN_IF_ERROR(context_.seals.CheckCommit(request.file, commit));
    ack.position = std::max(ack.position, commit->position);
    ack.truncate_revision = std::max(ack.truncate_revision, commit->truncate_revision);
  }
  co_return ack;
}

Status ControlService::CheckLocation(const LocationRequest& request,
                                     const FragmentLocation& location) const {
  if (location.fragment.home != context_.server_id ||
      location.delegate.server == context_.server_id) {
    return MakeError(EINVAL, "a location with home={} and delegate={} was sent to server={}",
                     location.fragment.home, location.delegate.server, context_.server_id);
  }
  SF_RETURN_IF_ERROR(context_.CheckFragment(location.fragment));
  return context_.redundancy.CheckLocation(request.file, location, request.home_incarnation);
}

Task<Result<Commit>> ControlService::CommitLocation(FileId file, FragmentLocation location,
                                                    std::uint64_t session_id) {
  const TimePoint start_time = context_.loop.Now();
  std::optional<Duration> latency;
  context_.health.BeginLocation();
  const ScopeExit end_location([&] { context_.health.EndLocation(latency); });
  Record record =
      PutFragment{file, {location.fragment, FragmentState::kRemote, location.delegate.server}};
  Result<Commit> commit = co_await CommitChange(file, std::move(record));
  if (commit.ok()) {
    latency = context_.loop.Now() - start_time;
    handed_off_size_ += location.fragment.GetSize();
    context_.redundancy.NoteFragment(file, location.fragment.GetKey());
    context_.size_watches.SendPageNotices(file, GetEnclosingRange(location.fragment.extents),
                                          session_id);
  }
  co_return commit;
}

Task<Result<Commit>> ControlService::CommitChange(FileId file, Record record) {
  SF_CO_RETURN_IF_ERROR(context_.seals.CheckWritable(file));
  // The commit also ends the change of a call that was cancelled.
  context_.changes.BeginChange(file);
  const Promise<Result<Commit>> commit(context_.loop);
  commits_.Spawn(CommitRecord(context_.loop, context_.store, std::move(record)),
                 [this, file, commit](Result<Commit> result) {
                   context_.changes.EndChange(file);
                   commit.Set(std::move(result));
                 });
  co_return co_await commit.Wait();
}

Task<Status> ControlService::WaitUntilCurrent(FileId file, Revision revision) {
  if (!context_.redundancy.IsCaughtUp()) {
    SF_CO_RETURN_IF_ERROR(co_await context_.WaitUntilCaughtUp(file, kCatchUpTimeout));
  }
  co_return co_await events_.WaitForRevision(revision);
}

Task<Result<SizeReply>> ControlService::GetSize(SizeRequest request) {
  const FileId file = request.file;
  context_.reported_times.RecordRequest(request);
  if (request.append) context_.appends.RecordAppend(file, *request.append);
  if (!context_.redundancy.IsCaughtUp()) {
    const std::vector<Extent> no_ranges;
    const CatchUpScope scope =
        request.allows_provisional ? CatchUpScope::kWithoutMarks : CatchUpScope::kAll;
    SF_CO_RETURN_IF_ERROR(co_await context_.redundancy.WaitUntilRangesCaughtUp(
        file, no_ranges, context_.loop.Now() + kCatchUpTimeout, scope));
  }
  const bool is_provisional =
      request.allows_provisional && context_.redundancy.HasOnlyMarksPending();
  SF_CO_RETURN_IF_ERROR(co_await events_.WaitForRevision(request.min_revision));
  // A truncate returns on this reply, so no reader may still use older bytes.
  const TimePoint lease_expiry = context_.changes.GetRevokedExpiry(file);
  if (request.min_revision != 0 && lease_expiry > context_.loop.Now()) {
    co_await SleepUntil(context_.loop, lease_expiry);
  }
  SF_CO_ASSIGN_OR_RETURN(const FileSummary summary, co_await context_.store.GetFileSummary(file));
  const FileState& state = summary.state;
  if (state.is_deleted) co_return MakeError(ESTALE, "the file is deleted");
  if (context_.NeedsExistenceCheck(file, state))
    SF_CO_RETURN_IF_ERROR(co_await context_.CheckFileExists(file, state));
  // The events up to `min_revision` are applied, so a truncate that is still absent was lost.
  if (!state.damage_marks.empty() && state.GetTruncateRevision() < request.min_revision) {
    co_return MakeError(EIO, "the truncate of revision={} was lost", request.min_revision);
  }
  SizeReply reply = context_.MakeSizeReply(file, summary);
  if (!context_.size_leases.CheckReply(file, reply))
    co_await context_.size_leases.WaitForRecalls(file, /*writer_session_id=*/0);
  reply.is_provisional = is_provisional;
  co_return reply;
}

Task<Result<ChangeReply>> ControlService::GetChanges(ChangeRequest request,
                                                     std::uint64_t session_id) {
  if (request.files.size() > kMaxChangeFileCount) {
    co_return MakeError(EINVAL, "file_count={} exceeds {}", request.files.size(),
                        kMaxChangeFileCount);
  }
  ChangeReply reply;
  for (const FileId file : request.files) {
    reply.files.push_back({static_cast<std::uint64_t>(context_.changes.GetIdleTime(file) / 1us),
                           context_.size_watches.RenewWatch(file, session_id)});
  }
  co_return reply;
}

Task<Result<ReadLeaseReply>> ControlService::UpdateReadLease(ReadLeaseRequest request) {
  ChangeTable& changes = context_.changes;
  if (request.releases) changes.ReleaseLease(request.file, request.holder);
  bool is_granted = !request.releases && !context_.redundancy.IsScanningAfterReturn() &&
                    !context_.existence.NeedsCheck(request.file) &&
                    changes.GrantLease(request.file, request.holder);
  // The lookup follows the grant, so a seal that it misses waits for this lease.
  if (is_granted) {
    SF_CO_ASSIGN_OR_RETURN(const FileState state,
                           co_await context_.store.GetFileState(request.file));
    is_granted = !state.migration.IsSealed() && !state.is_deleted;
  }
  co_return ReadLeaseReply{is_granted,
                           static_cast<std::uint64_t>(changes.GetIdleTime(request.file) / 1us)};
}

Task<Result<SeekReply>> ControlService::Seek(SeekRequest request) {
  if (request.home != context_.server_id) {
    co_return MakeError(EINVAL, "a seek with home={} was sent to server={}", request.home,
                        context_.server_id);
  }
  SF_CO_RETURN_IF_ERROR(co_await WaitUntilCurrent(request.file, request.min_revision));
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(request.file));
  if (context_.NeedsExistenceCheck(request.file, state))
    SF_CO_RETURN_IF_ERROR(co_await context_.CheckFileExists(request.file, state));
  co_return co_await SeekInIndex(context_.store, request);
}

}  // namespace stripeflow
