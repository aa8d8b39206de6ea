#pragma once

#include "meta/key_value/operation.h"
#include "protocol/rebalance_messages.h"

// The claim of a rebalance, the mounts that must answer it, and the files that it has moved.
namespace stripeflow::meta {

inline constexpr const char* kClaimKey = "/stripeflow/claim";  // ClaimRecord.
// The CRC32C of the host, mount id: RegisteredMount.
inline constexpr Table kMounts{"/stripeflow/mount/"};
// File id: Marker. A rebalance has written the file's key in kMigratedFiles.
inline constexpr Table kMovedFiles{"/stripeflow/moved/"};

struct ClaimRecord {
  FileClaim claim;
  // Of kRestoreKey. A restore brings back files that mounts have withdrawn, so it voids the claim.
  Revision restore_revision = 0;
  SF_FIELDS(claim, restore_revision)
};

Task<Result<EmptyReply>> PublishClaim(Operation& operation, const PublishClaimRequest& request);
Task<Result<FileClaim>> GetClaim(Operation& operation, GetClaimRequest request);
Task<Result<FileClaim>> AnswerClaim(Operation& operation, const AnswerClaimRequest& request);
Task<Result<EmptyReply>> KeepFile(Operation& operation, KeepFileRequest request);
Task<Result<MountPage>> ListMounts(Operation& operation, const ListMountsRequest& request);
Task<Result<EmptyReply>> ForgetMount(Operation& operation, const ForgetMountRequest& request);
Task<Result<FileInfo>> FindMovedFile(Operation& operation, FindMovedFileRequest request);

// Records the move of `file`, or returns ETXTBSY unless the claim `claim_id` allows it.
Task<Status> RecordClaimedMove(Operation& operation, std::uint64_t claim_id, FileId file);

}  // namespace stripeflow::meta
