#include "fuse/offset_ownership.h"

#include "fuse/caller.h"

namespace stripeflow::mount {

bool OffsetOwnership::Claim(pid_t thread_id, OffsetClaim claim) {
  if (owner_thread_id_ == 0 && IsSameProcess(opener_thread_id_, thread_id)) {
    owner_thread_id_ = thread_id;
  }
  const bool is_known_private =
      claim == OffsetClaim::kWithoutChild || (claim == OffsetClaim::kAfterChild && sees_closes_);
  is_shared_ |= !is_known_private || thread_id == 0 || thread_id != owner_thread_id_;
  return !is_shared_;
}

void OffsetOwnership::RecordClose(pid_t thread_id) {
  if (is_shared_ || thread_id == opener_thread_id_) return;
  is_shared_ = !IsSameProcess(opener_thread_id_, thread_id);
}

}  // namespace stripeflow::mount
