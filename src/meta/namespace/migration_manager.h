#pragma once

#include "meta/key_value/range_pager.h"
#include "meta/namespace/directory_tree.h"
#include "protocol/rebalance_messages.h"

namespace stripeflow::meta {

// Replaces files by the copies that a drain or a rebalance has made.
class MigrationManager {
 public:
  explicit MigrationManager(DirectoryTree& tree) : tree_(tree) {}

  Task<Result<EmptyReply>> ReplaceFile(Operation& operation, const ReplaceFileRequest& request);
  Task<Result<EmptyReply>> ReplaceClaimedFile(Operation& operation,
                                              const ReplaceClaimedFileRequest& request);
  Task<Result<EmptyReply>> AbortMigration(Operation& operation,
                                          const AbortMigrationRequest& request);
  Task<Status> ApplyStagedReplacements(OperationRunner& runner);

 private:
  Task<Result<EmptyReply>> ApplyStagedReplacement(Operation& operation, std::string key);
  Task<Status> RemovePendingCopy(Operation& operation, FileId original);
  // Checks the next few keys of kMigratedFiles, and deletes those whose copies were deleted.
  Task<Status> PruneRecords(Operation& operation);

  DirectoryTree& tree_;
  RangePager pager_;
  FileId next_pruned_id_ = 0;
};

Task<Result<FileInfo>> FenceMigrations(Operation& operation, const FenceMigrationsRequest& request);

Task<Result<EmptyReply>> StageReplacement(Operation& operation,
                                          const StageReplacementRequest& request);

// It conflicts with a concurrent replacement of the file.
Task<Result<EmptyReply>> RegisterCopy(Operation& operation, const RegisterCopyRequest& request);
Task<Result<EmptyReply>> CheckNotMigrated(Operation& operation, CheckNotMigratedRequest request);

}  // namespace stripeflow::meta
