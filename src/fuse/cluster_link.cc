#include "fuse/cluster_link.h"

#include "base/task_group.h"
#include "client/call.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kCloseSessionTimeout = 2s;

Status MakeLostLockError() {
  return {EIO, "the caller's lock on the file was lost, because the mount's lease expired"};
}

}  // namespace

Status ConvertFenceError(Status status) {
  return status.code() == ENOLCK ? MakeLostLockError() : std::move(status);
}

ClusterLink::ClusterLink(EventLoop& loop, Network& network, const MountOptions& options,
                         LeasedNames& leased_names, WriteIntentTable& write_intents,
                         std::function<bool()> fence)
    : loop_(loop),
      timeout_(options.timeout),
      meta_(loop, network, {.secret = options.cluster_key}, options.meta_addresses),
      leased_names_(leased_names),
      write_intents_(write_intents),
      lookups_(loop, std::bind_front(&ClusterLink::SendLookup, this)),
      session_(meta_, GetOwnProcessIdentity()),
      helpers_(loop, options.shard_count - 1),
      engine_(loop, network, meta_, {.secret = options.cluster_key},
              {.read_ahead_size = 16 * kMiB,
               .read_ahead_cache_size = 64 * kMiB,
               .fence = std::move(fence)},
              &helpers_) {}

Task<Result<FileInfo>> ClusterLink::LookUpPath(PathReference path, TimePoint deadline) {
  if (std::optional<Result<FileInfo>> file = leased_names_.Find(path, loop_.Now()))
    co_return std::move(*file);
  co_return co_await lookups_.LookUp(std::move(path), deadline);
}

Task<Result<LookupPathReply>> ClusterLink::LookUpNames(const LookupPathRequest& request,
                                                       TimePoint deadline) {
  const TimePoint send_time = loop_.Now();
  Result<LookupPathReply> reply = co_await meta_.Call(request, deadline);
  if (reply.ok()) leased_names_.Save(request, *reply, send_time);
  if (reply.status().code() == EPROTONOSUPPORT) formats_.Reset();
  co_return reply;
}

Task<Result<FileInfo>> ClusterLink::SendLookup(PathReference path, TimePoint deadline) {
  // The kernel looks these up for the file handles of open_by_handle_at and nfsd.
  if (MayLookUpNames() && path.path != "." && path.path != "..") {
    Result<FileInfo> file = co_await SendLeasedLookup(path, deadline);
    if (file.status().code() != EPROTONOSUPPORT) co_return file;
  }
  const LookupRequest request{.path = std::move(path)};
  co_return co_await meta_.Call(request, deadline);
}

Task<Result<FileInfo>> ClusterLink::SendLeasedLookup(PathReference path, TimePoint deadline) {
  LookupPathRequest request{.base = path.base, .includes_base = path.path.empty()};
  if (!request.includes_base) request.names.push_back(path.path);
  SF_CO_ASSIGN_OR_RETURN(LookupPathReply reply, co_await LookUpNames(request, deadline));
  if (reply.base) co_return std::move(*reply.base);
  if (reply.files.empty()) co_return MakeSystemError(path.path, ENOENT);
  co_return std::move(reply.files.front());
}

Task<Result<FileInfo>> ClusterLink::SetAttributes(fuse_ctx caller, SetAttributesRequest request,
                                                  std::optional<Permissions> known) {
  request.caller = DescribeCaller(caller);
  Result<FileInfo> info = Status(kPreconditionError, "the permission version is unknown");
  if (known && meta_.cached_view()) {
    request.expected_permission_version = known->version;
    info = co_await CallMeta(request);
  }
  if (info.status().code() == kPreconditionError)
    info = co_await meta_.SetAttributes(request, GetDeadline());
  if (info.ok() && request.mode)
    SF_CO_RETURN_IF_ERROR(co_await engine_.AnnounceMode(*info, GetDeadline()));
  co_return info;
}

SessionPin ClusterLink::PinSession() {
  was_session_pinned_ = true;
  return session_pin_;
}

Task<> ClusterLink::CloseSessionIfIdle() {
  if (std::exchange(was_session_pinned_, false) || session_pin_.use_count() > 1) co_return;
  // After a failure the next call tries again.
  std::ignore = co_await session_.Close(loop_.Now() + kCloseSessionTimeout);
}

Task<Result<SessionId>> ClusterLink::AcquireLock(FileId file, FileLock lock,
                                                 TimePoint wait_deadline) {
  while (true) {
    Result<SessionId> session = co_await session_.SetLock(file, lock, GetDeadline());
    if (session.status().code() != EAGAIN || loop_.Now() >= wait_deadline) co_return session;
    SF_CO_RETURN_IF_ERROR(co_await WaitForLock(file, lock, wait_deadline));
  }
}

Task<Status> ClusterLink::WaitForLock(FileId file, FileLock lock, TimePoint wait_deadline) {
  const TimePoint deadline = std::min(wait_deadline, GetDeadline());
  const Status status = co_await session_.WaitForLock(file, lock, deadline);
  co_return status.code() == ETIMEDOUT ? Status() : status;
}

Task<Status> ClusterLink::VerifyLocks(SessionId session) {
  if (session == 0) co_return Status();
  const Result<TimePoint> expiry = co_await session_.WaitUntilValid(session, GetDeadline());
  co_return expiry.ok() ? Status() : MakeLostLockError();
}

EngineFilePtr ClusterLink::FenceFile(SessionId session, EngineFilePtr file) {
  if (session == 0) return file;
  file = ClientEngine::AddFence(file, [this, session, other_fence = file->fence] {
    return loop_.Now() < session_.GetExpiry(session) && (!other_fence || other_fence());
  });
  file->handle.lock_session = session;
  return file;
}

Task<Status> ClusterLink::WriteUnderLocks(SessionId session, EngineFilePtr file,
                                          std::vector<WriteExtent> extents, BufferAccess access,
                                          TimePoint* progress_time) {
  return RunUnderLocks(
      session, engine_.Write(FenceFile(session, std::move(file)), std::move(extents), GetDeadline(),
                             access, progress_time));
}

Task<Status> ClusterLink::WriteBackUnderLocks(SessionId session, EngineFilePtr file,
                                              std::vector<WriteExtent> extents,
                                              const WriteVersions* versions,
                                              TimePoint* progress_time) {
  const EngineFilePtr fenced_file = FenceFile(session, file);
  fenced_file->known_size = file->known_size;
  fenced_file->resolved_truncate_versions = file->resolved_truncate_versions;
  return RunUnderLocks(session, engine_.WriteBack(fenced_file, std::move(extents), versions,
                                                  GetDeadline(), progress_time));
}

Task<Status> ClusterLink::RunUnderLocks(SessionId session, Task<Status> write) {
  if (session == 0) co_return co_await write;

  const SessionPin pin = PinSession();
  if (session_.GetExpiry(session) <= loop_.Now()) co_return MakeLostLockError();
  RunningTask<Status> running_write(loop_, std::move(write));
  while (true) {
    const TimePoint expiry = session_.GetExpiry(session);
    if (expiry <= loop_.Now()) co_return MakeLostLockError();
    const bool is_done = co_await running_write.WaitUntil(expiry);
    if (is_done) break;
  }
  SF_CO_RETURN_IF_ERROR(ConvertFenceError(running_write.TakeResult()));
  co_return co_await VerifyLocks(session);
}

}  // namespace stripeflow::mount
