#include "cluster/claim_publisher.h"

#include "cluster/migration_steps.h"
#include "meta_client/mount_registry.h"

namespace stripeflow {

Status ClaimPublisher::PublishClaim(std::vector<FileId> files) {
  PublishClaimRequest request{.claim = {.files = std::move(files)}, .previous_id = claim_id_};
  monitor_.loop().FillSecureRandom(std::as_writable_bytes(std::span(&request.claim.id, 1)));
  request.claim.id |= 1;
  SF_RETURN_IF_ERROR(monitor_.CallMeta(request, kMigrationCallTimeout));
  claim_id_ = request.claim.id;
  return {};
}

Result<FileClaim> ClaimPublisher::FetchClaim() {
  SF_ASSIGN_OR_RETURN(FileClaim claim, monitor_.CallMeta(GetClaimRequest(), kMigrationCallTimeout));
  if (claim.id != claim_id_) return MakeSupersededClaimError();
  return claim;
}

Result<std::vector<MountProcess>> ClaimPublisher::ListSilentMounts() {
  const TimePoint deadline = monitor_.loop().Now() + kMigrationCallTimeout;
  SF_ASSIGN_OR_RETURN(
      const std::vector<RegisteredMount> mounts,
      monitor_.loop().RunTask(ListRunningMounts(monitor_.meta(), std::nullopt, deadline)));
  // Otherwise they may have answered a later claim.
  SF_RETURN_IF_ERROR(FetchClaim());
  std::vector<MountProcess> silent_mounts;
  for (const RegisteredMount& registered : mounts) {
    if (registered.answered_claim_id != claim_id_) silent_mounts.push_back(registered.mount);
  }
  return silent_mounts;
}

}  // namespace stripeflow
