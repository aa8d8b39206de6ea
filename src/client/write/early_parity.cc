#include "client/write/early_parity.h"

#include "base/scope_exit.h"
#include "client/write/parity_writer.h"

namespace stripeflow::client {
namespace {

// Timers have a resolution of a millisecond, and so are late by half of that on average.
constexpr Duration kMinLeadTime = 500us;

Status CheckCredit(WriteSlice& slice, PendingGroup& group) {
  if (!slice.is_durable) return {kRetryError, "the credit precedes the data's acknowledgements"};
  // A handoff or a change of the domains may have made the plan invalid (I19).
  const Placement& placement = slice.call.GetPlacement();
  const std::vector<ServerId> holders =
      placement.ExcludeDomains(group.ListHolders(), group.ListMemberServers());
  if (!group.IsDispersed(placement) || placement.CountDomains(holders) < group.rows.size())
    return {kRetryError, "two parts of the group share a domain"};
  group.domain_revision = placement.revision();
  return {};
}

}  // namespace

std::optional<TimePoint> PlanEarlyParityRequests(const WriteSlice& slice) {
  const EngineContext& engine = slice.call.engine();
  const Duration lead_time = engine.parity_handshake_latency.mean() -
                             engine.parity_handshake_latency.deviation() -
                             2 * engine.data_latency.deviation();
  if (lead_time < kMinLeadTime) return std::nullopt;
  return slice.start_time + engine.data_latency.mean() - lead_time;
}

Task<bool> TryWriteParityEarly(WriteSlice& slice, PendingGroup& group, TimePoint request_time) {
  co_await slice.became_durable.WaitUntil(request_time);
  if (slice.is_durable) co_return false;
  const StagingLimiter::Charge charge =
      slice.ChargeStaging(group.rows[0].holder, StagingLimiter::Role::kHolder);
  group.check_credit = [&] { return CheckCredit(slice, group); };
  const ScopeExit remove_check([&] { group.check_credit = nullptr; });
  const Status status = co_await TryWriteParity(slice, group);
  co_return status.ok();
}

}  // namespace stripeflow::client
