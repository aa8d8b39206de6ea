#pragma once

#include "meta/membership/view_cache.h"
#include "meta/restore/etcd_progress_exchange.h"
#include "meta/restore/rollback_guard.h"

namespace stripeflow::meta {

// Makes the stored WitnessRecord follow SelectWitnesses. Any number of services may run it at once.
class WitnessUpdater {
 public:
  static constexpr Duration kPollInterval = 100ms;

  WitnessUpdater(OperationRunner& runner, ViewCache& views, const RollbackGuard& guard,
                 EtcdProgressExchange& exchange)
      : runner_(runner), views_(views), guard_(guard), exchange_(exchange) {}

  // Fails with kMetaUnavailableError if a majority of the present witnesses does not answer.
  Task<Result<EmptyReply>> UpdateWitnesses();
  // Takes one step of that, if the cached view and record disagree.
  Task<Status> UpdateIfOutdated();
  // Fails with kWitnessesDownError if calls wait for witnesses that are not live.
  Task<Status> CheckWitnessesAreLive();
  // Fails with kMetaUnavailableError while the witnesses other than `server` are no live majority.
  Task<Status> PrepareRemoval(Operation& operation, ServerId server);

 private:
  // Returns whether the record was already up to date.
  Task<Result<bool>> AdvanceRecord(Operation& operation);

  OperationRunner& runner_;
  ViewCache& views_;
  const RollbackGuard& guard_;
  EtcdProgressExchange& exchange_;
  Revision view_revision_ = 0;
  WitnessSet selected_members_;  // For the view at `view_revision_`.
};

}  // namespace stripeflow::meta
