#pragma once

#include <string>

#include "meta/membership/view_cache.h"
#include "meta/namespace/migration_manager.h"
#include "meta/restore/rollback_guard.h"
#include "protocol/meta_restore_messages.h"

namespace stripeflow::meta {

// Replaces the membership in a restored etcd with the latest that the storage servers have saved,
// and orders a repair of every disk. See docs/internals/restore.md and specs/restore.pml.
class RestoreManager {
 public:
  RestoreManager(OperationRunner& runner, ViewCache& views, RollbackGuard& guard)
      : runner_(runner), views_(views), guard_(guard), snapshot_mutex_(runner.loop(), 1) {}

  Task<Result<MembershipSnapshotReply>> GetSnapshot();
  // Returns kMetaUnavailableError, on which the client retries, until the snapshots are saved.
  Task<Result<EmptyReply>> CheckSnapshotsSaved(WaitForSnapshotsRequest request);
  Task<Result<EmptyReply>> AddReport(ReportMembershipRequest request);
  // Ends a pending restore once the old leases have expired and enough servers have reported. Call
  // it periodically.
  Task<Status> FinishIfReady(MigrationManager& migrations);

 private:
  // Returns the servers whose reports it waits for.
  Task<Result<std::vector<ServerId>>> RewriteNextServers(Operation& operation);

  OperationRunner& runner_;
  ViewCache& views_;
  RollbackGuard& guard_;
  Semaphore snapshot_mutex_;
  Revision snapshot_revision_ = 0;
  TimePoint snapshot_time_;
  std::string encoded_snapshot_;
  std::uint64_t pending_generation_ = 0;
  TimePoint lease_end_time_;  // Of all leases from before `pending_generation_`.
  TimePoint next_log_time_;
};

Task<Result<EmptyReply>> CheckNotRestored(KeyValueStore& store, CheckNotRestoredRequest request);

Task<Result<EmptyReply>> ReleaseRetainedFiles(ViewCache& /*views*/, Operation& operation,
                                              const ReleaseRetainedFilesRequest& request);

}  // namespace stripeflow::meta
