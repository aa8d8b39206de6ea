#include "redundancy/coordinator.h"

#include "base/scope_exit.h"
#include "redundancy/window_pass.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentPassCount = 8;
constexpr std::size_t kMaxFinishedPassCount = 65536;
// A pass continues after its caller has timed out, and then satisfies the caller's next request.
constexpr Duration kReconcileTimeout = 2 * kDataCallTimeout;

}  // namespace

Coordinator::Coordinator(RedundancyContext& context, DigestService& digests)
    : context_(context), digests_(digests), file_unlocked_(context.loop) {
  context.HandleCalls(*this, &Coordinator::HandleReconcile);
}

Task<Result<ReconcileReply>> Coordinator::HandleReconcile(ReconcileRequest request) {
  const FileId file = request.file;
  if (request.range.start >= request.range.end) {
    co_return MakeError(EINVAL, "the range from offset={} is empty", request.range.start.offset);
  }
  const auto max_age_us = std::min<std::uint64_t>(request.max_age_us, Duration::max() / 2us);
  const TimePoint min_time = context_.loop.Now() - std::chrono::microseconds(max_age_us);
  while (true) {
    const FinishedPass* finished = FindFinishedPass(request, min_time);
    if (finished != nullptr) co_return finished->reply;
    if (locked_files_.contains(file) || locked_files_.size() >= kConcurrentPassCount) {
      co_await file_unlocked_.Wait();
    } else if (context_.throttle.MustPause(GetResumeTime(request))) {
      // Without the lock. The pass after the pause satisfies all callers that have waited for it.
      co_await context_.throttle.PauseUntil(GetResumeTime(request));
    } else {
      break;
    }
  }
  locked_files_.insert(file);
  const ScopeExit unlock_file([this, file] {
    locked_files_.erase(file);
    file_unlocked_.NotifyAll();
  });
  SF_CO_ASSIGN_OR_RETURN(const FinishedPass pass, co_await ReconcileWindow(request));
  RecordFinishedPass(file, pass);
  co_return pass.reply;
}

Task<Result<Coordinator::FinishedPass>> Coordinator::ReconcileWindow(
    const ReconcileRequest& request) {
  FinishedPass pass{.start = request.range.start,
                    .start_time = context_.loop.Now(),
                    .is_repair = request.is_repair};
  const FileId file = request.file;
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await context_.layouts.GetLayout(file));
  const ServerId coordinator = GetCoordinator(*layout, context_.server_id());
  if (coordinator != context_.server_id()) {
    co_return MakeError(EINVAL, "the coordinator of file={} is server={}", file, coordinator);
  }
  WindowRange range = request.range;
  if (request.skips_protected) {
    SF_CO_ASSIGN_OR_RETURN(range, co_await digests_.FindUnprotectedRange(file, layout, range));
    pass.has_skipped = range.start != request.range.start;
    pass.reply.next = range.end;
    if (range.start == range.end) co_return pass;
  }
  const TimePoint start_time = context_.loop.Now();
  const Result<ReconcileReply> reply =
      co_await RunPass(file, layout, range, /*compacts=*/!request.is_repair);
  TimePoint& resume_time = GetResumeTime(request);
  resume_time = std::max(resume_time, context_.throttle.GetResumeTime(start_time));
  SF_CO_ASSIGN_OR_RETURN(pass.reply, reply);
  if (request.skips_protected) pass.reply.unprotected_end = range.end;
  co_return pass;
}

// Freeing comes before compaction, which needs free space.
Task<Result<ReconcileReply>> Coordinator::RunPass(FileId file, LayoutPtr layout, WindowRange range,
                                                  bool compacts) {
  WindowPass pass(context_, file, std::move(layout));
  SF_CO_RETURN_IF_ERROR(co_await pass.Collect(range));
  const WindowPlan protection = PlanProtection(pass.state());
  ReconcileReply reply{pass.end(), protection.waits_for_floor, HasUnreadableData(pass.state())};
  const Status status = co_await pass.Execute(protection);
  if (status.code() == ENOSPC) {
    const WindowPlan freeing = PlanFreeing(pass.state());
    SF_CO_RETURN_IF_ERROR(co_await pass.Execute(freeing));
  }
  SF_CO_RETURN_IF_ERROR(status);
  if (!compacts || !HasDeadBytes(pass.state())) co_return reply;
  if (!protection.IsEmpty()) SF_CO_RETURN_IF_ERROR(co_await pass.Collect(range));
  const WindowPlan compaction = PlanCompaction(pass.state());
  const Status compacted = co_await pass.Execute(compaction);
  if (compacted.code() != ENOSPC) SF_CO_RETURN_IF_ERROR(compacted);
  reply.has_deferred_work |= !compacted.ok();
  reply.next = std::min(reply.next, pass.end());
  co_return reply;
}

const Coordinator::FinishedPass* Coordinator::FindFinishedPass(const ReconcileRequest& request,
                                                               TimePoint min_time) const {
  const WindowBound start = request.range.start;
  const auto found = finished_passes_.upper_bound({request.file, start});
  if (found == finished_passes_.end() || found->first.first != request.file) return nullptr;
  const FinishedPass& pass = found->second;
  if (pass.has_skipped && !request.skips_protected) return nullptr;
  if (pass.is_repair && !request.is_repair) return nullptr;
  return pass.start <= start && pass.start_time > min_time ? &pass : nullptr;
}

void Coordinator::RecordFinishedPass(FileId file, const FinishedPass& pass) {
  if (finished_passes_.size() >= kMaxFinishedPassCount) finished_passes_.clear();
  finished_passes_.erase(finished_passes_.upper_bound({file, pass.start}),
                         finished_passes_.upper_bound({file, pass.reply.next}));
  finished_passes_[{file, pass.reply.next}] = pass;
}

Task<Status> ReconcileRange(RedundancyContext& context, FileId file, ServerId coordinator,
                            TimePoint change_time, ReconcileProgress& progress) {
  while (progress.range.start < progress.range.end) {
    const ReconcileRequest request{
        file, progress.range, static_cast<std::uint64_t>((context.loop.Now() - change_time) / 1us),
        progress.skips_protected && progress.range.start >= progress.unprotected_end,
        progress.is_repair};
    SF_CO_ASSIGN_OR_RETURN(const ReconcileReply reply,
                           co_await context.peers.Call(coordinator, request, kReconcileTimeout));
    progress.range.start = reply.next;
    progress.unprotected_end = std::max(progress.unprotected_end, reply.unprotected_end);
    progress.has_deferred_work |= reply.has_deferred_work;
    progress.has_unreadable_data |= reply.has_unreadable_data;
  }
  co_return Status();
}

}  // namespace stripeflow
