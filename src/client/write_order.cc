#include "client/write_order.h"

#include "client/extent_list.h"

namespace stripeflow::client {

WriteOrder::Entry::Entry(WriteOrder& order, FileId file, std::span<const WriteExtent> extents,
                         std::vector<std::uint64_t> share_sizes)
    : order_(order),
      file_(file),
      entries_(order.entries_by_file_[file]),
      position_(entries_.insert(entries_.end(), this)),
      extents_(extents),
      unversioned_sizes_(std::move(share_sizes)),
      changed_(order.loop_) {}

WriteOrder::Entry::~Entry() {
  changed_.NotifyAll();
  entries_.erase(position_);
  if (entries_.empty()) order_.entries_by_file_.erase(file_);
}

Task<> WriteOrder::Entry::WaitForPredecessors(std::uint32_t stripe_index) {
  for (;;) {
    Entry* predecessor = FindPredecessor(stripe_index);
    if (predecessor == nullptr) co_return;
    co_await predecessor->changed_.Wait();
  }
}

void WriteOrder::Entry::AddVersionedBytes(std::uint32_t stripe_index, std::uint64_t size) {
  unversioned_sizes_[stripe_index] -= size;
  if (unversioned_sizes_[stripe_index] == 0) changed_.NotifyAll();
}

WriteOrder::Entry* WriteOrder::Entry::FindPredecessor(std::uint32_t stripe_index) const {
  for (auto position = position_; position != entries_.begin();) {
    Entry* earlier = *--position;
    const std::vector<std::uint64_t>& sizes = earlier->unversioned_sizes_;
    if (stripe_index < sizes.size() && sizes[stripe_index] > 0 &&
        DoExtentsOverlap(earlier->extents_, extents_)) {
      return earlier;
    }
  }
  return nullptr;
}

}  // namespace stripeflow::client
