#include "fuse/pages/range_lock.h"

#include <algorithm>

namespace stripeflow::mount {

Task<RangeLock::Guard> RangeLock::Acquire(Extent extent) {
  max_size_ = entries_.empty() ? extent.size : std::max(max_size_, extent.size);
  const auto entry = entries_.emplace(extent.offset, Entry{extent.end(), ++last_sequence_});
  Guard guard(this, [this, entry](const void* /*lock*/) {
    entries_.erase(entry);
    released_.NotifyAll();
  });
  while (HasEntryBefore(extent, entry->second.sequence)) co_await released_.Wait();
  co_return guard;
}

bool RangeLock::HasEntryBefore(Extent extent, std::uint64_t sequence) const {
  return std::any_of(entries_.lower_bound(extent.offset - std::min(extent.offset, max_size_)),
                     entries_.lower_bound(extent.end()), [&](const auto& entry) {
                       return entry.second.end > extent.offset && entry.second.sequence < sequence;
                     });
}

}  // namespace stripeflow::mount
