#include "meta/restore/witness_updater.h"

#include <functional>

#include "protocol/meta_witness_messages.h"

namespace stripeflow::meta {

Task<Result<EmptyReply>> WitnessUpdater::UpdateWitnesses() {
  while (true) {
    auto step = runner_.Run<bool>(std::bind_front(&WitnessUpdater::AdvanceRecord, this));
    SF_CO_ASSIGN_OR_RETURN(const bool is_up_to_date, co_await step);
    if (is_up_to_date) co_return EmptyReply();
  }
}

Task<Status> WitnessUpdater::UpdateIfOutdated() {
  const ClusterView& view = views_.cached_view();
  exchange_.NoteView(view);
  if (std::exchange(view_revision_, view.revision) != view.revision) {
    selected_members_ = SelectWitnesses(view);
  }
  const WitnessRecord& record = exchange_.witness_record();
  const bool is_outdated = record.members != selected_members_ || !record.proposed_members.empty();
  if (!is_outdated || !exchange_.CheckMajorityIsLive().ok()) co_return Status();
  // A service of another release may select other witnesses, and undo each step.
  auto step = runner_.Run<bool>(std::bind_front(&WitnessUpdater::AdvanceRecord, this));
  co_return (co_await step).status();
}

Task<Status> WitnessUpdater::CheckWitnessesAreLive() {
  SF_CO_ASSIGN_OR_RETURN(const auto stored,
                         co_await ReadValue<WitnessRecord>(runner_.store(), kWitnessesKey));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  const auto is_down = [&](ServerId id) {
    const ServerInfo* server = view->FindServer(id);
    return server == nullptr || !server->HasLiveDisk();
  };
  for (const WitnessSet* members : {&stored.value.members, &stored.value.proposed_members}) {
    WitnessStates states;
    for (const ServerId id : *members) {
      if (is_down(id)) states.silent_ids.insert(id);
      const ServerInfo* server = view->FindServer(id);
      if (server == nullptr) continue;
      if (server->IsActing() && server->shard.is_rebuilt) states.rebuilt_ids.insert(id);
      if (server->is_degraded) states.stale_ids.insert(id);
    }
    if (!guard_.CheckConfirmed().ok() && MayHideChange(*members, states)) {
      co_return MakeError(kWitnessesDownError,
                          "all calls on names wait for [{}] to confirm that etcd is current",
                          FormatWitnesses(*members, is_down));
    }
  }
  const WitnessSet& members = stored.value.members;
  if (members.empty() || HoldsForMajority(members, std::not_fn(is_down))) co_return Status();
  co_return MakeError(kWitnessesDownError, "changes of names, truncates and locks wait for [{}]",
                      FormatWitnesses(members, is_down));
}

Task<Status> WitnessUpdater::PrepareRemoval(Operation& operation, ServerId server) {
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<WitnessRecord>(kWitnessesKey));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  if (view->FindServer(server) == nullptr) co_return Status();
  operation.Watch(kMembershipKey, view->revision);
  if (view->servers.size() == 1) {
    operation.Write(kWitnessesKey, WitnessRecord());
    co_return Status();
  }
  const auto remains_live = [&](ServerId id) {
    const ServerInfo* member = view->FindServer(id);
    return id != server && member != nullptr && member->HasLiveDisk();
  };
  const auto needs_server = [&](const WitnessSet& members) {
    return std::ranges::binary_search(members, server) && !HoldsForMajority(members, remains_live);
  };
  if (needs_server(stored.value.members) || needs_server(stored.value.proposed_members)) {
    co_return MakeError(kMetaUnavailableError,
                        "the witnesses of etcd have no live majority without server={}", server);
  }
  co_return Status();
}

Task<Result<bool>> WitnessUpdater::AdvanceRecord(Operation& operation) {
  SF_CO_RETURN_IF_ERROR(guard_.CheckConfirmed());
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<WitnessRecord>(kWitnessesKey));
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView());
  exchange_.NoteView(*view);
  const WitnessRecord& record = stored.value;
  const WitnessSet selected = SelectWitnesses(*view);
  if (selected.empty() || (record.members == selected && record.proposed_members.empty())) {
    co_return true;
  }
  WitnessRecord next{.members = selected};
  if (record.proposed_members == selected) {
    SF_CO_RETURN_IF_ERROR(co_await exchange_.SaveLastChange());
  } else if (!record.members.empty() && record.members != selected) {
    next = {record.members, selected};
  }
  SF_CO_RETURN_IF_ERROR(guard_.CheckConfirmed());
  operation.Write(kWitnessesKey, next);
  co_return false;
}

}  // namespace stripeflow::meta
