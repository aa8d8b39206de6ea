#include "api/file_follower.h"

#include "base/scope_exit.h"
#include "client/call.h"
#include "protocol/rebalance_messages.h"

namespace stripeflow::internal {
namespace {

Status MakeOvertakenError(const EngineFilePtr& opened) {
  return MakeError(ESTALE,
                   "a rebalance has moved file={}, and a later call has already changed that range "
                   "of its copy",
                   opened->handle.id);
}

}  // namespace

EngineFilePtr FileFollower::GetCurrentFile(const EngineFilePtr& opened) const {
  if (!copy_) return opened;
  return opened->fence ? ClientEngine::AddFence(copy_, opened->fence) : copy_;
}

Task<Status> FileFollower::FollowMove(IoThread& thread, EngineFilePtr file, Status status,
                                      TimePoint deadline) {
  if (status.code() != ESTALE && status.code() != EROFS) co_return status;
  const FindMovedFileRequest request{file->handle.id};
  const auto has_later_copy = [&] { return copy_ && copy_->handle.id != request.file; };
  if (has_later_copy()) co_return Status();
  const Result<FileInfo> info = co_await thread.meta().Call(request, deadline);
  if (!info.ok()) co_return info.status().code() == ESTALE ? status : info.status();
  const Result<EngineFilePtr> copy =
      ClientEngine::OpenFile({info->id, info->layout, file->handle.accepts_lost_size});
  SF_CO_RETURN_IF_ERROR(copy);
  (*copy)->clock->ObserveRecord(*info);
  co_await thread.engine().LoadWriteTime(*copy);
  if (!has_later_copy()) {
    copy_ = *copy;
    last_outdated_sequence_ = last_started_sequence_;
  }
  co_return Status();
}

Task<> FileFollower::WaitForModifications(std::uint64_t sequence) {
  while (!modifications_.empty() && modifications_.begin()->first <= sequence)
    co_await modification_ended_.Wait();
}

Task<FileFollower::Outcome> FileFollower::RunQuery(IoThread& thread, EngineFilePtr opened,
                                                   TimePoint deadline, FileCall call) {
  while (true) {
    const EngineFilePtr file = GetCurrentFile(opened);
    Outcome outcome = co_await call(file);
    if (outcome.ok()) co_return outcome;
    SF_CO_RETURN_IF_ERROR(co_await FollowMove(thread, file, outcome.status(), deadline));
  }
}

Task<FileFollower::Outcome> FileFollower::RunModification(IoThread& thread, EngineFilePtr opened,
                                                          TimePoint deadline,
                                                          ModifiedExtents extents, FileCall call) {
  ModificationLog& log = thread.modifications();
  const std::uint64_t sequence = log.BeginModification();
  const auto own = modifications_.emplace(sequence, Modification{std::move(extents)}).first;
  const ModifiedExtents& own_extents = own->second.extents;
  const ScopeExit end_modification([&] {
    log.EndModification(sequence);
    modifications_.erase(own);
    modification_ended_.NotifyAll();
  });
  Semaphore::Permit permit = co_await start_mutex_.Acquire();
  while (modifications_.begin()->first <= last_outdated_sequence_)
    co_await modification_ended_.Wait();
  last_started_sequence_ = sequence;
  EngineFilePtr file = GetCurrentFile(opened);
  if (!log.TryRecordAttempt(sequence, file->handle.id, own_extents))
    co_return MakeOvertakenError(opened);
  Task<Outcome> first_attempt = call(file);
  first_attempt.Start();
  permit.reset();

  Outcome outcome = co_await first_attempt;
  while (!outcome.ok()) {
    SF_CO_RETURN_IF_ERROR(co_await FollowMove(thread, file, outcome.status(), deadline));
    co_await WaitForModifications(sequence - 1);
    if (own->second.is_overtaken) co_return outcome;
    file = GetCurrentFile(opened);
    if (!log.TryRecordAttempt(sequence, file->handle.id, own_extents))
      co_return MakeOvertakenError(opened);
    outcome = co_await call(file);
  }
  for (auto earlier = modifications_.begin(); earlier != own; ++earlier)
    earlier->second.is_overtaken |= DoExtentsOverlap(earlier->second.extents, own_extents);
  co_return outcome;
}

}  // namespace stripeflow::internal
