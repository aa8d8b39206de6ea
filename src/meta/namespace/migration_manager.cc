#include "meta/namespace/migration_manager.h"

#include "meta/locks/lock_pages.h"
#include "meta/namespace/extended_attributes.h"
#include "meta/namespace/file_claims.h"
#include "meta/placement/pool_records.h"
#include "meta/restore/rollback_guard.h"
#include "meta/restore/skipped_files.h"

namespace stripeflow::meta {
namespace {

// More than the one key that a replacement adds, so that most keys belong to existing files.
constexpr std::uint32_t kPrunedKeyCount = 4;
constexpr std::uint32_t kStagedPageSize = 256;

Task<Result<FileInfo>> ReadOriginal(Operation& operation, EntryVersion expected) {
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFile(operation, expected.file));
  if (file.type != FileType::kRegular) {
    co_return MakeError(EINVAL, "file={} is not a regular file", file.id);
  }
  if (GetEntryVersion(file) != expected) {
    co_return MakeError(kPreconditionError, "file={} was renamed, linked, truncated or fenced",
                        file.id);
  }
  co_return file;
}

// A lock belongs to the original's id, so it would not exclude a lock on the copy.
Task<Status> CheckReplacement(Operation& operation, const FileInfo& file) {
  if (file.parent == 0) co_return MakeError(kPreconditionError, "file={} is unlinked", file.id);
  if (file.other_link_count >= kMaxReplacedLinkCount) {
    co_return MakeError(EMLINK, "its link_count={} exceeds {}", file.other_link_count + 1,
                        kMaxReplacedLinkCount);
  }
  SF_CO_ASSIGN_OR_RETURN(const StoredLocks stored, co_await ReadLocks(operation, file.id));
  for (const FileLock& lock : stored.locks) {
    if (lock.kind != LockKind::kAppend) co_return MakeError(ETXTBSY, "a process has a lock on it");
  }
  co_return Status();
}

Task<Status> CheckIncarnations(Operation& operation, const std::vector<Dependency>& servers) {
  if (servers.size() > kMaxServerSetSize) {
    co_return MakeError(EINVAL, "server_count={} exceeds {}", servers.size(), kMaxServerSetSize);
  }
  std::vector<KeyRange> keys;
  keys.reserve(servers.size());
  for (const Dependency& sealed : servers) keys.push_back({kServers.GetKey(sealed.server)});
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  for (const Dependency& sealed : servers) {
    SF_CO_ASSIGN_OR_RETURN(const auto server,
                           co_await operation.Read<ServerRecord>(kServers.GetKey(sealed.server)));
    if (server.value.incarnation != sealed.incarnation) {
      co_return MakeError(kPreconditionError, "server={} has restarted during the copy",
                          sealed.server);
    }
  }
  co_return Status();
}

Task<Result<FileInfo>> ReadCopy(Operation& operation, const ReplaceFileRequest& request) {
  Result<FileInfo> copy = co_await ReadFile(operation, request.copy);
  if (copy.status().code() == ESTALE && request.creates_copy && request.copy > kRootDirectoryId) {
    FileInfo created{.id = request.copy, .layout = request.origin.layout};
    SF_CO_RETURN_IF_ERROR(co_await NoteRecoveredCopy(operation, created, request.origin.revision));
    SF_CO_RETURN_IF_ERROR(co_await MergePools(operation));
    co_return created;
  }
  SF_CO_RETURN_IF_ERROR(copy);
  if (copy->type != FileType::kRegular || copy->id == request.original.id) {
    co_return MakeError(EINVAL, "copy={} is not another regular file", copy->id);
  }
  if (copy->parent == 0 || copy->other_link_count != 0) {
    co_return MakeError(kPreconditionError, "copy={} was linked or unlinked", copy->id);
  }
  co_return copy;
}

void CopyAttributes(const ReplaceFileRequest& request, const FileInfo& original, FileInfo& copy) {
  const bool is_time_unchanged =
      original.modification_time_ns == request.original.modification_time_ns &&
      original.superseded_write_time_ns == request.original.superseded_write_time_ns;
  copy.modification_time_ns =
      is_time_unchanged ? request.origin.modification_time_ns : original.modification_time_ns;
  copy.superseded_write_time_ns = request.origin.end_time_ns;
  copy.access_time_ns = original.access_time_ns;
  copy.mode = original.mode;
  copy.uid = original.uid;
  copy.gid = original.gid;
  copy.uses_write_behind = original.uses_write_behind;
  ++copy.permission_version;
}

// Returns the original and the copy, if `request` can be executed.
Task<Result<std::pair<FileInfo, FileInfo>>> PrepareReplacement(Operation& operation,
                                                               const ReplaceFileRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(FileInfo original,
                         co_await ReadOriginal(operation, GetEntryVersion(request.original)));
  SF_CO_RETURN_IF_ERROR(co_await CheckReplacement(operation, original));
  SF_CO_RETURN_IF_ERROR(co_await CheckIncarnations(operation, request.sealed_servers));
  SF_CO_ASSIGN_OR_RETURN(FileInfo copy, co_await ReadCopy(operation, request));
  co_return std::pair(std::move(original), std::move(copy));
}

}  // namespace

Task<Result<EmptyReply>> StageReplacement(Operation& operation,
                                          const StageReplacementRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  if (restore.value.is_pending) co_return MakePendingRestoreError();
  SF_CO_RETURN_IF_ERROR(co_await PrepareReplacement(operation, request.replacement));
  operation.Write(kStagedReplacements.GetKey(request.replacement.original.id), request.replacement);
  co_return EmptyReply();
}

Task<Status> MigrationManager::ApplyStagedReplacements(OperationRunner& runner) {
  const KeyRange range = kStagedReplacements.GetRange(0, kStagedPageSize);
  const auto apply_replacement = [&](const std::string& key) -> Task<Status> {
    auto apply = runner.Run<EmptyReply>(
        [&](Operation& operation) { return ApplyStagedReplacement(operation, key); });
    co_return (co_await apply).status();
  };
  for (bool has_more = true; has_more;) {
    SF_CO_ASSIGN_OR_RETURN(const RangeResult page, co_await ReadRange(runner.store(), range));
    // The cluster is stopped meanwhile, so the replacements share their round trips to etcd.
    std::vector<Task<Status>> replacements;
    replacements.reserve(page.entries.size());
    for (const KeyValue& entry : page.entries) replacements.push_back(apply_replacement(entry.key));
    SF_CO_RETURN_IF_ERROR(co_await WhenAllSucceed(std::move(replacements)));
    has_more = page.has_more;
  }
  co_return Status();
}

Task<Result<EmptyReply>> MigrationManager::ApplyStagedReplacement(Operation& operation,
                                                                  std::string key) {
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  if (!restore.value.is_pending)
    co_return MakeError(ECANCELED, "another service has finished the restore");
  SF_CO_ASSIGN_OR_RETURN(const auto staged, co_await operation.Read<ReplaceFileRequest>(key));
  if (!staged.exists()) co_return EmptyReply();
  const Status status = (co_await ReplaceFile(operation, staged.value)).status();
  if (IsConflict(status) || status.code() == kMetaUnavailableError) co_return status;
  if (!status.ok()) operation.DiscardWrites();
  operation.Delete(key);
  co_return EmptyReply();
}

Task<Result<EmptyReply>> MigrationManager::ReplaceFile(Operation& operation,
                                                       const ReplaceFileRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(auto files, co_await PrepareReplacement(operation, request));
  auto& [original, copy] = files;
  SF_CO_RETURN_IF_ERROR(co_await PruneRecords(operation));
  CopyAttributes(request, original, copy);
  SF_CO_RETURN_IF_ERROR(co_await CopyExtendedAttributes(operation, original, copy));
  SF_CO_RETURN_IF_ERROR(co_await tree_.ReplaceFile(operation, original, copy));
  operation.Write(kMigratedFiles.GetKey(original.id), copy.id);
  operation.Delete(kPendingCopies.GetKey(original.id));
  co_return EmptyReply();
}

Task<Result<EmptyReply>> MigrationManager::ReplaceClaimedFile(
    Operation& operation, const ReplaceClaimedFileRequest& request) {
  const FileId original = request.replacement.original.id;
  SF_CO_RETURN_IF_ERROR(co_await RecordClaimedMove(operation, request.claim_id, original));
  co_return co_await ReplaceFile(operation, request.replacement);
}

Task<Status> MigrationManager::PruneRecords(Operation& operation) {
  const KeyRange range = kMigratedFiles.GetRange(next_pruned_id_, kPrunedKeyCount);
  SF_CO_ASSIGN_OR_RETURN(const auto pruned, co_await pager_.ReadPage(operation.store(), range));
  const RangeResult& page = pruned.ranges[0];
  for (const KeyValue& entry : page.entries) {
    SF_CO_ASSIGN_OR_RETURN(const FileId copy, DecodeValue<FileId>(entry));
    const Transaction read{.reads = {{kFiles.GetKey(copy)}, {kMigratedFiles.GetKey(copy)}}};
    SF_CO_ASSIGN_OR_RETURN(const auto result, co_await operation.store().Execute(read));
    if (result.ranges[0].entries.empty() && result.ranges[1].entries.empty()) {
      operation.Delete(entry.key);
      operation.Delete(kMovedFiles.GetKey(kMigratedFiles.ParseId(entry.key)));
    }
  }
  next_pruned_id_ = page.has_more ? kMigratedFiles.ParseId(page.entries.back().key) + 1 : 0;
  co_return Status();
}

Task<Result<FileInfo>> FenceMigrations(Operation& operation,
                                       const FenceMigrationsRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadOriginal(operation, request.expected));
  if (request.checks_replacement) SF_CO_RETURN_IF_ERROR(co_await CheckReplacement(operation, file));
  file.entry_revision = kCommitRevision;
  operation.Write(kFiles.GetKey(file.id), file);
  co_return file;
}

Task<Result<EmptyReply>> RegisterCopy(Operation& operation, const RegisterCopyRequest& request) {
  SF_CO_RETURN_IF_ERROR(co_await ReadOriginal(operation, request.original));
  operation.Write(kPendingCopies.GetKey(request.original.file), request.copy);
  co_return EmptyReply();
}

Task<Status> MigrationManager::RemovePendingCopy(Operation& operation, FileId original) {
  const std::string key = kPendingCopies.GetKey(original);
  SF_CO_ASSIGN_OR_RETURN(const auto pending, co_await operation.Read<EntryVersion>(key));
  if (!pending.exists()) co_return Status();
  operation.Delete(key);
  const Result<FileInfo> copy = co_await ReadFile(operation, pending.value.file);
  if (!copy.ok()) co_return copy.status().code() == ESTALE ? Status() : copy.status();
  if (GetEntryVersion(*copy) != pending.value) co_return Status();
  const RemoveRequest request{.path = {copy->parent, copy->name}, .expected = pending.value};
  co_return (co_await tree_.Remove(operation, request)).status();
}

Task<Result<EmptyReply>> MigrationManager::AbortMigration(Operation& operation,
                                                          const AbortMigrationRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  if (!restore.value.retained_ids.empty() &&
      request.seal_sequence < MakeSealSequence(restore.revision)) {
    co_return MakeError(EROFS, "file={} was sealed before a restore of etcd", request.file);
  }
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFile(operation, request.file));
  SF_CO_RETURN_IF_ERROR(co_await RemovePendingCopy(operation, file.id));
  if (MakeSealSequence(file.entry_revision) <= request.seal_sequence) {
    file.entry_revision = kCommitRevision;
    operation.Write(kFiles.GetKey(file.id), file);
  }
  co_return EmptyReply();
}

Task<Result<EmptyReply>> CheckNotMigrated(Operation& operation, CheckNotMigratedRequest request) {
  SF_CO_ASSIGN_OR_RETURN(const auto copy,
                         co_await operation.Read<FileId>(kMigratedFiles.GetKey(request.file)));
  if (!copy.exists()) co_return EmptyReply();
  co_return MakeError(ESTALE, "file={} was migrated to other servers; open it again", request.file);
}

}  // namespace stripeflow::meta
