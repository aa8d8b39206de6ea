#include "client/write_order.h"

#include "client/extent_list.h"
#include "client/file_queries.h"

namespace stripeflow::client {

WriteOrder::Entry::Entry(WriteOrder& order, FileId file, std::span<const WriteExtent> extents,
                         std::vector<std::uint64_t> share_sizes, bool is_append)
    : order_(order),
      file_(file),
      entries_(order.entries_by_file_[file]),
      position_(entries_.insert(entries_.end(), this)),
      extents_(extents),
      unversioned_sizes_(std::move(share_sizes)),
      changed_(order.loop_),
      start_time_(order.loop_.Now()),
      is_append_(is_append) {}

WriteOrder::Entry::~Entry() {
  changed_.NotifyAll();
  if (position_ != entries_.begin()) {
    Extent& later = (*std::prev(position_))->later_span_;
    later = GetSpanningExtent(later, GetSpanningExtent(GetSpan(), later_span_));
  }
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

Extent WriteOrder::Entry::GetSpan() const {
  if (is_append_) return {};
  return {extents_.front().offset, GetEnd(extents_.back()) - extents_.front().offset};
}

std::vector<WriteExtent> WriteOrder::Entry::ListAppendedParts() const {
  std::vector<WriteExtent> parts;
  if (appended_span_.size == 0) return parts;
  Extent later = later_span_;
  for (auto position = std::next(position_); position != entries_.end(); ++position) {
    later = GetSpanningExtent(later,
                              GetSpanningExtent((*position)->GetSpan(), (*position)->later_span_));
  }
  const auto add_part = [&](const WriteExtent& extent, std::uint64_t offset, std::uint64_t end) {
    offset = std::max({offset, extent.offset, appended_span_.offset});
    end = std::min({end, GetEnd(extent), appended_span_.end()});
    if (offset < end)
      parts.push_back({offset, extent.data.subspan(offset - extent.offset, end - offset)});
  };
  for (const WriteExtent& extent : extents_) {
    add_part(extent, 0, later.offset);
    add_part(extent, later.end(), kMaxFileSize);
  }
  return parts;
}

WriteOrder::WriteOrder(EventLoop& loop) : loop_(loop) {
  loop.FillSecureRandom(std::as_writable_bytes(std::span(&client_id_, 1)));
}

void WriteOrder::RecordAppends(FileId file, const std::vector<RecentAppend>& appends) {
  if (appends.empty() || !entries_by_file_.contains(file)) return;
  for (const auto& [append, age_us] : appends) {
    const TimePoint latest_time = GetChangeTime(loop_.Now(), age_us);
    for (Entry* entry : entries_by_file_[file]) {
      if (entry->start_time_ > latest_time) break;
      if (entry->is_append_ && append.client_id == client_id_) continue;
      entry->appended_span_ = GetSpanningExtent(entry->appended_span_, append.extent);
    }
  }
}

}  // namespace stripeflow::client
