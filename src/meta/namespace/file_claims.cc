#include "meta/namespace/file_claims.h"

#include <algorithm>

#include "base/crc32c.h"
#include "meta/namespace/migration_manager.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxIdentitySize = 1024;
// With the largest identities, a page still fits kMaxBodySize.
constexpr std::uint32_t kMountPageSize = 128;

std::uint64_t HashHost(const std::string& host) { return ComputeCrc32c(AsBytes(host)); }

std::string GetMountKey(const MountProcess& mount) {
  return kMounts.GetKey(HashHost(mount.process.host), mount.id);
}

// Returns the remaining claim.
Task<Result<FileClaim>> WithdrawFiles(Operation& operation, std::vector<FileId> files) {
  SF_CO_ASSIGN_OR_RETURN(auto record, co_await operation.Read<ClaimRecord>(kClaimKey));
  std::ranges::sort(files);
  const auto is_withdrawn = [&](FileId id) { return std::ranges::binary_search(files, id); };
  if (std::erase_if(record.value.claim.files, is_withdrawn) != 0)
    operation.Write(kClaimKey, record.value);
  co_return std::move(record.value.claim);
}

}  // namespace

Task<Result<EmptyReply>> PublishClaim(Operation& operation, const PublishClaimRequest& request) {
  const FileClaim& claim = request.claim;
  if (claim.id == 0 || claim.files.size() > kMaxClaimedFileCount ||
      !std::ranges::is_sorted(claim.files)) {
    co_return MakeError(EINVAL, "claim_id={} needs at most {} sorted files, and has {}", claim.id,
                        kMaxClaimedFileCount, claim.files.size());
  }
  SF_CO_ASSIGN_OR_RETURN(const auto current, co_await operation.Read<ClaimRecord>(kClaimKey));
  if (request.previous_id && *request.previous_id != current.value.claim.id)
    co_return MakeSupersededClaimError();
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  operation.Write(kClaimKey, ClaimRecord{claim, restore.revision});
  co_return EmptyReply();
}

Task<Result<FileClaim>> GetClaim(Operation& operation, GetClaimRequest /*request*/) {
  return WithdrawFiles(operation, {});
}

Task<Result<FileClaim>> AnswerClaim(Operation& operation, const AnswerClaimRequest& request) {
  const RegisteredMount& answer = request.answer;
  if (const std::size_t size = EncodeValue(answer).size(); size > kMaxIdentitySize)
    co_return MakeError(EINVAL, "identity_size={} exceeds {}", size, kMaxIdentitySize);
  const std::string key = GetMountKey(answer.mount);
  std::vector<KeyRange> keys = {{key}, {kClaimKey}};
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<RegisteredMount>(key));
  if (!stored.exists() || stored.value.answered_claim_id != answer.answered_claim_id)
    operation.Write(key, answer);
  SF_CO_ASSIGN_OR_RETURN(FileClaim claim, co_await WithdrawFiles(operation, request.open_files));
  if (claim.id == answer.answered_claim_id) claim.files.clear();
  co_return claim;
}

Task<Result<EmptyReply>> KeepFile(Operation& operation, KeepFileRequest request) {
  // In this order, a replacement between the two reads is noticed.
  std::vector<FileId> files = {request.file};
  SF_CO_RETURN_IF_ERROR(co_await WithdrawFiles(operation, std::move(files)));
  co_return co_await CheckNotMigrated(operation, {request.file});
}

Task<Result<MountPage>> ListMounts(Operation& operation, const ListMountsRequest& request) {
  KeyRange range = request.host ? kMounts.GetChildRange(HashHost(*request.host), kMountPageSize)
                                : kMounts.GetRange(0, kMountPageSize);
  if (request.after) range.key = std::max(range.key, GetNextKey(GetMountKey(*request.after)));
  SF_CO_ASSIGN_OR_RETURN(const RangeResult result, co_await ReadRange(operation.store(), range));
  MountPage page;
  for (const KeyValue& entry : result.entries) {
    SF_CO_ASSIGN_OR_RETURN(RegisteredMount mount, DecodeValue<RegisteredMount>(entry));
    page.mounts.push_back(std::move(mount));
  }
  co_return page;
}

Task<Result<EmptyReply>> ForgetMount(Operation& operation, const ForgetMountRequest& request) {
  operation.Delete(GetMountKey(request.mount));
  co_return EmptyReply();
}

Task<Result<FileInfo>> FindMovedFile(Operation& operation, FindMovedFileRequest request) {
  for (FileId id = request.file;;) {
    // The record is read first, since a replacement deletes it and adds the marker.
    Result<FileInfo> file = co_await ReadFile(operation, id);
    if (file.ok() && id == request.file) co_return MakeError(ESTALE, "file={} was not moved", id);
    if (file.status().code() != ESTALE) co_return file;
    SF_CO_ASSIGN_OR_RETURN(const auto move,
                           co_await operation.Read<Marker>(kMovedFiles.GetKey(id)));
    SF_CO_ASSIGN_OR_RETURN(const auto copy,
                           co_await operation.Read<FileId>(kMigratedFiles.GetKey(id)));
    if (!move.exists() || !copy.exists()) co_return file;
    id = copy.value;
  }
}

Task<Status> RecordClaimedMove(Operation& operation, std::uint64_t claim_id, FileId file) {
  SF_CO_ASSIGN_OR_RETURN(const auto record, co_await operation.Read<ClaimRecord>(kClaimKey));
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  const FileClaim& claim = record.value.claim;
  if (claim.id != claim_id || record.value.restore_revision != restore.revision ||
      !std::ranges::binary_search(claim.files, file)) {
    co_return MakeError(ETXTBSY, "file={} is not in claim_id={:x}", file, claim_id);
  }
  operation.Write(kMovedFiles.GetKey(file), Marker());
  co_return Status();
}

}  // namespace stripeflow::meta
