#include "redundancy/reconciler/pass_worker.h"

#include "redundancy/extents.h"

namespace stripeflow {
namespace {

// Bounds the memory for descriptors, however many coordinators there are.
constexpr std::size_t kConcurrentPassCount = 8;
// A pass that frees more than this fraction of the dead bytes leaves compaction to the next one.
constexpr double kMinFreedFraction = 0.5;

std::uint64_t SumDeadBytes(const WindowState& state) {
  std::uint64_t size = 0;
  for (const auto& [key, known] : state.fragments) {
    size += known.entry.fragment.GetSize() - SumSizes(known.live_extents);
  }
  return size;
}

std::uint64_t SumFreedBytes(const WindowState& state, const WindowPlan& plan) {
  std::uint64_t size = 0;
  for (const FragmentKey& key : plan.freed_fragments) {
    size += state.fragments.at(key).entry.fragment.GetSize();
  }
  return size;
}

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

PassWorker::PassWorker(RedundancyContext& context, DeferralHandler on_deferral)
    : context_(context),
      on_deferral_(std::move(on_deferral)),
      permits_(context.loop, kConcurrentPassCount) {
  context.HandleCalls(*this, &PassWorker::HandleRunPass);
}

Task<Result<PassOutcome>> PassWorker::HandleRunPass(RunPassRequest request) {
  const ReconcileRequest& window = request.window;
  SF_CO_RETURN_IF_ERROR(ValidateOffsets(request.scope));
  SF_CO_ASSIGN_OR_RETURN(LayoutPtr layout, co_await context_.layouts.GetLayout(window.file));
  const Semaphore::Permit permit = co_await permits_.Acquire();
  ++context_.statistics.pass_count;
  WindowPass pass(context_, request, std::move(layout));
  SF_CO_RETURN_IF_ERROR(co_await pass.Collect(window.range, context_.options.page_size));
  if (pass.needed_scope()) co_return PassOutcome{.needed_scope = pass.needed_scope()};
  co_return co_await Reconcile(pass, window);
}

// Freeing comes before compaction, which needs free space.
Task<Result<PassOutcome>> PassWorker::Reconcile(WindowPass& pass, const ReconcileRequest& request) {
  const WindowPlan protection = PlanProtection(pass.state());
  SF_CO_ASSIGN_OR_RETURN(const bool is_protected, co_await ExecuteUnlessFull(pass, protection));
  if (!is_protected) {
    const WindowPlan freeing = PlanFreeing(pass.state());
    SF_CO_RETURN_IF_ERROR(co_await pass.Execute(freeing));
  }
  PassOutcome outcome{.reply = {.next = pass.end(), .next_offset = pass.next_offset()}};
  ReconcileReply& reply = outcome.reply;
  reply.lacks_space = !is_protected || LacksSpace(pass.state());
  if (reply.lacks_space) co_return outcome;
  reply.deferred_offsets =
      request.is_repair ? protection.deferred_group_offsets : protection.deferred_offsets;
  if (request.is_repair && reply.deferred_offsets) on_deferral_(request.file);
  reply.has_unreadable_data = HasUnreadableData(pass.state());
  if (request.widens_groups) {
    if (!protection.IsEmpty()) {
      SF_CO_RETURN_IF_ERROR(
          co_await pass.Collect({request.range.start, reply.next}, context_.options.page_size));
      if (pass.needed_scope()) co_return PassOutcome{.needed_scope = pass.needed_scope()};
    }
    const WindowPlan widening = PlanWidening(pass.state());
    SF_CO_RETURN_IF_ERROR(co_await ExecuteUnlessFull(pass, widening));
  }
  if (request.is_repair) co_return outcome;
  const std::uint64_t dead_bytes = SumDeadBytes(pass.state());
  const std::uint64_t freed_bytes = SumFreedBytes(pass.state(), protection);
  const std::size_t spare_count = GetMinSpareBytes(pass.state()) / context_.settings.chunk_size;
  if (!MayCompactAfter(pass.state(), protection)) {
    // Compaction may be worthwhile once the disk has room for trimmed copies.
    if (spare_count == 0 && freed_bytes < dead_bytes) {
      AddToHull(reply.deferred_offsets, pass.GetOffsets());
    }
    co_return outcome;
  }
  if (request.is_reclamation && !request.merges_groups && CanOnlyMergeGroups(pass.state())) {
    reply.has_narrow_groups = true;
    co_return outcome;
  }
  // The rest is probably being overwritten too, and regrouped fragments would need passes again.
  if (request.is_reclamation && freed_bytes > kMinFreedFraction * dead_bytes) {
    if (freed_bytes < dead_bytes || pass.state().has_full_disk) {
      AddToHull(reply.deferred_offsets, pass.GetOffsets());
    }
    co_return outcome;
  }
  const std::size_t page_size = context_.options.page_size;
  if (!protection.IsEmpty() || spare_count < page_size) {
    SF_CO_RETURN_IF_ERROR(co_await pass.Collect(request.range, std::min(spare_count, page_size)));
    if (pass.needed_scope()) co_return PassOutcome{.needed_scope = pass.needed_scope()};
  }
  const WindowPlan compaction = PlanCompaction(pass.state());
  SF_CO_ASSIGN_OR_RETURN(const bool is_compacted, co_await ExecuteUnlessFull(pass, compaction));
  if (!is_compacted || spare_count == 0) AddToHull(reply.deferred_offsets, pass.GetOffsets());
  reply.next = std::min(reply.next, pass.end());
  reply.next_offset = std::min(reply.next_offset, pass.next_offset());
  co_return outcome;
}

}  // namespace stripeflow
