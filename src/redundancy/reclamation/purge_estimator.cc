#include "redundancy/reclamation/purge_estimator.h"

#include <algorithm>

#include "redundancy/store_access.h"

namespace stripeflow {

Task<Result<bool>> PurgeEstimator::IsWorthPurging(const Truncate& truncate) {
  const FileState state{.truncates = {truncate}};
  const FragmentKey start{home_, state.GetVisibleEnd(home_, 0)};
  if (!HasPage(start)) {
    // Most files have one truncate. The second page serves the following ones.
    const std::size_t limit = listing_ ? 2 * page_size_ : page_size_;
    SF_CO_ASSIGN_OR_RETURN(const auto fragments,
                           co_await store_.ListFragments(file_, start, limit));
    listing_ = Listing{.start = start, .is_last = fragments.size() < limit};
    for (const StoredFragment& stored : fragments) {
      listing_->keys.push_back(stored.entry.fragment.GetKey());
    }
  }
  const std::span<const FragmentKey> keys = GetKeys(start);
  const std::size_t count = std::ranges::count_if(
      keys.first(std::min(keys.size(), page_size_)),
      [&](const FragmentKey& key) { return key.home == home_ && IsTruncated(state, key); });
  co_return 4 * count >= page_size_;
}

std::span<const FragmentKey> PurgeEstimator::GetKeys(const FragmentKey& start) const {
  return {std::ranges::lower_bound(listing_->keys, start), listing_->keys.end()};
}

bool PurgeEstimator::HasPage(const FragmentKey& start) const {
  return listing_ && listing_->start <= start &&
         (listing_->is_last || GetKeys(start).size() >= page_size_);
}

}  // namespace stripeflow
