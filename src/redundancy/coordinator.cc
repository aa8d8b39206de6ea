#include "redundancy/coordinator.h"

#include "base/scope_exit.h"
#include "redundancy/window_pass.h"

namespace stripeflow {
namespace {

constexpr std::size_t kConcurrentPassCount = 8;
constexpr std::size_t kMaxFinishedPassCount = 65536;
// A pass continues after its caller has timed out, and then satisfies the caller's next request.
constexpr Duration kReconcileTimeout = 2 * kDataCallTimeout;

// Returns false if a disk has no room for the plan.
Task<Result<bool>> ExecuteUnlessFull(WindowPass& pass, const WindowPlan& plan) {
  const Status status = co_await pass.Execute(plan);
  if (status.code() != ENOSPC) SF_CO_RETURN_IF_ERROR(status);
  co_return status.ok();
}

std::uint64_t GetMinSpareBytes(const WindowState& state) {
  std::uint64_t min_bytes = kMaxFileSize;
  for (const auto& [server, bytes] : state.spare_bytes) min_bytes = std::min(min_bytes, bytes);
  return min_bytes;
}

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
    } else if (!request.is_urgent && context_.throttle.MustPause(GetResumeTime(request))) {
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
  if (!pass.reply.lacks_space) RecordFinishedPass(file, pass);
  co_return pass.reply;
}

Task<Result<Coordinator::FinishedPass>> Coordinator::ReconcileWindow(
    const ReconcileRequest& request) {
  FinishedPass pass{.start = request.range.start,
                    .start_time = context_.loop.Now(),
                    .is_repair = request.is_repair,
                    .is_urgent = request.is_urgent};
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
  const Result<ReconcileReply> reply = co_await RunPass(request, layout, range);
  TimePoint& resume_time = GetResumeTime(request);
  resume_time = std::max(resume_time, context_.throttle.GetResumeTime(start_time));
  SF_CO_ASSIGN_OR_RETURN(pass.reply, reply);
  if (request.skips_protected) pass.reply.unprotected_end = range.end;
  co_return pass;
}

// Freeing comes before compaction, which needs free space.
Task<Result<ReconcileReply>> Coordinator::RunPass(const ReconcileRequest& request, LayoutPtr layout,
                                                  WindowRange range) {
  WindowPass pass(context_, request, std::move(layout));
  const std::size_t page_size = context_.options.page_size;
  SF_CO_RETURN_IF_ERROR(co_await pass.Collect(range, page_size));
  const WindowPlan protection = PlanProtection(pass.state());
  SF_CO_ASSIGN_OR_RETURN(const bool is_protected, co_await ExecuteUnlessFull(pass, protection));
  if (!is_protected) {
    const WindowPlan freeing = PlanFreeing(pass.state());
    SF_CO_RETURN_IF_ERROR(co_await pass.Execute(freeing));
  }
  if (!is_protected || LacksSpace(pass.state())) {
    co_return ReconcileReply{.next = pass.end(), .lacks_space = true};
  }
  ReconcileReply reply{pass.end(), protection.waits_for_floor, HasUnreadableData(pass.state())};
  if (request.is_repair || (!request.is_urgent && !HasDeadBytes(pass.state()))) co_return reply;
  const std::size_t spare_count = GetMinSpareBytes(pass.state()) / context_.settings.chunk_size;
  if (!protection.IsEmpty() || spare_count < page_size) {
    SF_CO_RETURN_IF_ERROR(co_await pass.Collect(range, std::min(spare_count, page_size)));
  }
  const WindowPlan compaction = PlanCompaction(pass.state());
  SF_CO_ASSIGN_OR_RETURN(const bool is_compacted, co_await ExecuteUnlessFull(pass, compaction));
  reply.has_deferred_work |= !is_compacted || spare_count == 0;
  reply.next = std::min(reply.next, pass.end());
  co_return reply;
}

const Coordinator::FinishedPass* Coordinator::FindFinishedPass(const ReconcileRequest& request,
                                                               TimePoint min_time) const {
  const WindowBound start = request.range.start;
  const auto found = finished_passes_.upper_bound({request.file, start});
  if (found == finished_passes_.end() || found->first.first != request.file) return nullptr;
  const FinishedPass& pass = found->second;
  if (request.records_losses) return nullptr;
  if (pass.has_skipped && !request.skips_protected) return nullptr;
  if (pass.is_repair && !request.is_repair) return nullptr;
  if (pass.is_urgent && !request.is_urgent) return nullptr;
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
  // Later windows may free the space that an earlier one lacks.
  std::optional<WindowBound> unfinished_start;
  const ScopeExit rewind(
      [&] { progress.range.start = unfinished_start.value_or(progress.range.start); });
  while (progress.range.start < progress.range.end) {
    const ReconcileRequest request{
        file,
        progress.range,
        static_cast<std::uint64_t>((context.loop.Now() - change_time) / 1us),
        progress.skips_protected && progress.range.start >= progress.unprotected_end,
        progress.is_repair,
        progress.is_urgent,
        progress.records_losses};
    SF_CO_ASSIGN_OR_RETURN(const ReconcileReply reply,
                           co_await context.peers.Call(coordinator, request, kReconcileTimeout));
    if (reply.lacks_space && !unfinished_start) unfinished_start = progress.range.start;
    progress.range.start = reply.next;
    progress.unprotected_end = std::max(progress.unprotected_end, reply.unprotected_end);
    progress.has_deferred_work |= reply.has_deferred_work;
    progress.has_unreadable_data |= reply.has_unreadable_data;
  }
  if (unfinished_start) co_return MakeError(ENOSPC, "a disk has no room for data or parity");
  co_return Status();
}

}  // namespace stripeflow
