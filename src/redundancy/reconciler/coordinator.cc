#include "redundancy/reconciler/coordinator.h"

#include "redundancy/extents.h"
#include "redundancy/reclamation/truncate_purge.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxFinishedPassCount = 65536;
// In stripe units plus chunks. It covers the groups of contiguous writes that cross a bound.
constexpr std::uint64_t kScopeMargin = 4;

// The local offsets that a pass from `start` to `end` most likely stays within.
Extent AddMargin(std::uint64_t start, std::uint64_t end, std::uint64_t unit_size) {
  const std::uint64_t margin = kScopeMargin * unit_size;
  start = std::min(start, kMaxFileSize - 1);
  start -= std::min(start, margin);
  return {start, std::min(end, kMaxFileSize - margin) + margin - start};
}

}  // namespace

Coordinator::Coordinator(RedundancyContext& context, DigestService& digests)
    : context_(context), digests_(digests), scheduler_(context) {
  context.HandleCalls(*this, &Coordinator::HandleReconcile);
  context.HandleCalls(*this, &Coordinator::HandlePurge);
}

Task<Result<LayoutPtr>> Coordinator::GetOwnLayout(FileId file) {
  SF_CO_ASSIGN_OR_RETURN(LayoutPtr layout, co_await context_.layouts.GetLayout(file));
  const ServerId coordinator = GetCoordinator(*layout, context_.server_id());
  if (coordinator == context_.server_id()) co_return layout;
  co_return MakeError(EINVAL, "the coordinator of file={} is server={}", file, coordinator);
}

Task<Result<ReconcileReply>> Coordinator::HandleReconcile(ReconcileRequest request) {
  const WindowRange& range = request.range;
  if (range.start >= range.end) {
    co_return MakeError(EINVAL, "the range from offset={} is empty", range.start.offset);
  }
  const auto max_age_us = std::min<std::uint64_t>(request.max_age_us, Duration::max() / 2us);
  const TimePoint arrival_time = context_.loop.Now();
  const TimePoint min_time = arrival_time - std::chrono::microseconds(max_age_us);
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await GetOwnLayout(request.file));
  const std::uint64_t unit_size = layout->stripe_size + context_.settings.chunk_size;
  RunPassRequest pass{request, AddMargin(range.start.offset, range.end.offset, unit_size)};
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    PassScheduler::Ticket ticket(scheduler_, request, pass.scope);
    for (bool is_locked = false; !is_locked;) {
      const FinishedPass* finished = FindFinishedPass(request, min_time);
      // A pass that lacked space must be repeated, but not once for each request that waited for
      // it.
      if (finished != nullptr &&
          (!finished->reply.lacks_space || finished->start_time > arrival_time)) {
        co_return finished->reply;
      }
      SF_CO_ASSIGN_OR_RETURN(is_locked, co_await ticket.TryLock());
      if (!is_locked && request.is_optional) co_return ReconcileReply{.next = range.end};
    }
    co_await ticket.WaitForSlot(layout->servers.size());
    const Result<PassOutcome> outcome = co_await ReconcileWindow(pass, layout);
    SF_CO_RETURN_IF_ERROR(ticket.Finish(outcome.status()));
    const std::optional<Extent>& needed = outcome->needed_scope;
    if (!needed) co_return outcome->reply;
    SF_CO_RETURN_IF_ERROR(ValidateOffsets(*needed));
    pass.scope =
        is_first_attempt ? AddMargin(needed->offset, needed->end(), unit_size) : kAllOffsets;
  }
}

Task<Result<PassOutcome>> Coordinator::ReconcileWindow(RunPassRequest request, LayoutPtr layout) {
  ReconcileRequest& window = request.window;
  FinishedPass pass{.start = window.range.start,
                    .start_time = context_.loop.Now(),
                    .is_repair = window.is_repair,
                    .is_reclamation = window.is_reclamation};
  if (window.skips_protected) {
    SF_CO_ASSIGN_OR_RETURN(
        window.range, co_await digests_.FindUnprotectedRange(window.file, layout, window.range));
    pass.has_skipped = window.range.start != pass.start;
  }
  PassOutcome outcome{.reply = {.next = window.range.end}};
  if (window.range.start < window.range.end) {
    SF_CO_ASSIGN_OR_RETURN(outcome, co_await context_.peers.Call(ChooseWorker(*layout, window),
                                                                 request, kReconcileTimeout));
    if (window.skips_protected) outcome.reply.unprotected_end = window.range.end;
  }
  pass.reply = outcome.reply;
  if (!outcome.needed_scope) RecordFinishedPass(window.file, pass);
  co_return outcome;
}

// Coordinators already differ between files, so the first window stays here.
ServerId Coordinator::ChooseWorker(const Layout& layout, const ReconcileRequest& request) {
  if (layout.redundancy != Redundancy::kParity || request.range.start == WindowBound()) {
    return context_.server_id();
  }
  return layout.servers[++pass_count_ % layout.servers.size()];
}

Task<Result<EmptyReply>> Coordinator::HandlePurge(PurgeRequest request) {
  const FileId file = request.file;
  SF_CO_ASSIGN_OR_RETURN(const LayoutPtr layout, co_await GetOwnLayout(file));
  // Each server pauses for its own clients, so the purge needs no slot.
  PassScheduler::Ticket ticket(scheduler_, {.file = file, .share_percent = 100}, kAllOffsets);
  for (bool is_locked = false; !is_locked;) {
    const auto purged = purged_revisions_.find(file);
    if (purged != purged_revisions_.end() && purged->second == request.truncate.revision) {
      co_return EmptyReply{};
    }
    SF_CO_ASSIGN_OR_RETURN(is_locked, co_await ticket.TryLock());
  }
  const Status status = co_await PurgeTruncated(context_, *layout, request);
  SF_CO_RETURN_IF_ERROR(ticket.Finish(status));
  if (purged_revisions_.size() >= kMaxFinishedPassCount) purged_revisions_.clear();
  purged_revisions_[file] = request.truncate.revision;
  co_return EmptyReply{};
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
  if (pass.is_reclamation && !request.is_reclamation) return nullptr;
  if (pass.reply.has_narrow_groups && request.merges_groups) return nullptr;
  return pass.start <= start && pass.start_time > min_time ? &pass : nullptr;
}

void Coordinator::RecordFinishedPass(FileId file, const FinishedPass& pass) {
  if (finished_passes_.size() >= kMaxFinishedPassCount) finished_passes_.clear();
  finished_passes_.erase(finished_passes_.upper_bound({file, pass.start}),
                         finished_passes_.upper_bound({file, pass.reply.next}));
  finished_passes_[{file, pass.reply.next}] = pass;
}

}  // namespace stripeflow
