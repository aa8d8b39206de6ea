#include "server/flows/fence_service.h"

#include "server/flows/write_flow.h"

namespace stripeflow {
namespace {

// A fence revokes the credits of a flow that has used none for this long.
constexpr Duration kFenceCreditTimeout = 100ms;
constexpr Duration kFencePollInterval = 1ms;

}  // namespace

FenceService::FenceService(const ServerContext& context, FlowScheduler& scheduler)
    : context_(context), scheduler_(scheduler) {
  context.service.HandleCalls<FenceChangesRequest>(
      [this](CallContext& call, FenceChangesRequest request) {
        return FenceChanges(request.file, call.session->id());
      });
}

Task<Result<FenceChangesReply>> FenceService::FenceChanges(FileId file, std::uint64_t session_id) {
  // Fences give way to a truncate like writes do, or they could starve it.
  SF_CO_RETURN_IF_ERROR(context_.versions.CheckNoWriteHold(file));
  FenceChangesReply reply{
      .truncate_version = context_.versions.GetTruncateVersion(file),
      .is_disk_absent = context_.is_acting || context_.redundancy.IsScanningAfterReturn(),
      .has_handed_off = context_.versions.MayHaveHandedOff(file),
      .has_restarted = context_.versions.MayEarlierIncarnationBeValid()};
  co_await EndFileCredits(file, session_id);
  const std::uint64_t change_count = context_.changes.CountBegunChanges(file);
  while (!context_.changes.HaveChangesEnded(file, change_count))
    co_await SleepFor(context_.loop, kFencePollInterval);
  if (reply.truncate_version != 0) {
    SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await context_.store.GetFileState(file));
    // No truncate commits after one with higher versions.
    if (state.GetVisibleEnd(context_.server_id, reply.truncate_version - 1) != kMaxFileSize)
      reply.truncate_version = 0;
  }
  SF_CO_RETURN_IF_ERROR(context_.lease.Check());
  co_return reply;
}

// Returns when the credits that exist now are used or revoked. Only a call that has not returned
// uses later ones (I6).
Task<> FenceService::EndFileCredits(FileId file, std::uint64_t session_id) {
  struct AwaitedFlow {
    std::shared_ptr<WriteFlow> flow;
    std::uint32_t final_count = 0;  // Its unreceived chunks, once those credits are used.
    std::uint32_t last_count = 0;
    TimePoint progress_time;
  };
  EventLoop& loop = context_.loop;
  std::vector<AwaitedFlow> flows;
  for (const std::shared_ptr<Flow>& entry : scheduler_.ListFlows()) {
    const auto flow = std::static_pointer_cast<WriteFlow>(entry);
    if (flow->file() != file || flow->is_parity() || flow->credit_count() == 0) continue;
    // The earlier data of the caller's own connection has arrived.
    if (flow->session().id() == session_id) continue;
    const std::uint32_t count = flow->unreceived_count();
    flows.push_back({flow, count - flow->credit_count(), count, loop.Now()});
  }
  while (!flows.empty()) {
    co_await SleepFor(loop, kFencePollInterval);
    std::erase_if(flows, [](const AwaitedFlow& entry) {
      return !entry.flow->is_active() || entry.flow->unreceived_count() <= entry.final_count;
    });
    for (AwaitedFlow& entry : flows) {
      const std::uint32_t count = entry.flow->unreceived_count();
      if (std::exchange(entry.last_count, count) != count) entry.progress_time = loop.Now();
      if (entry.flow->is_active() && loop.Now() >= entry.progress_time + kFenceCreditTimeout)
        scheduler_.FailFlow(*entry.flow,
                            MakeError(kRetryError, "a fence has revoked credit_count={}",
                                      entry.flow->credit_count()));
    }
  }
}

}  // namespace stripeflow
