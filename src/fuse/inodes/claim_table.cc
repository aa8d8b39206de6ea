#include "fuse/inodes/claim_table.h"

namespace stripeflow::mount {

bool ClaimTable::IsRegistered() const {
  const std::scoped_lock lock(mutex_);
  return change_time_ != TimePoint::max();
}

void ClaimTable::SetClaim(const FileClaim& claim, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  files_ = {claim.files.begin(), claim.files.end()};
  const bool is_first_reply = change_time_ == TimePoint::max();
  change_time_ = is_first_reply && claim.id == 0 ? TimePoint::min() : now;
}

bool ClaimTable::MayBeReplaced(FileId file, TimePoint lookup_time) const {
  const std::scoped_lock lock(mutex_);
  return lookup_time < change_time_ || files_.contains(file);
}

void ClaimTable::RecordWithdrawal(FileId file, TimePoint start_time) {
  const std::scoped_lock lock(mutex_);
  if (start_time > change_time_) files_.erase(file);
}

}  // namespace stripeflow::mount
