#include "client/write/write_order.h"

#include "client/extent_list.h"
#include "client/file_queries.h"

namespace stripeflow::client {

template <typename Predicate>
WriteOrder::Entry* WriteOrder::Entry::FindOverlappedWrite(Predicate is_match) const {
  const auto& entries = writes_.entries_by_offset;
  for (auto position = entries.lower_bound(GetEnd(extents_.back())); position != entries.begin();) {
    const auto [offset, other] = *--position;
    if (offset + writes_.max_span_size <= extents_.front().offset) break;
    if (other->sequence_ < sequence_ && DoExtentsOverlap(other->extents_, extents_) &&
        is_match(*other)) {
      return other;
    }
  }
  return nullptr;
}

WriteOrder::Entry::Entry(WriteOrder& order, FileId file, std::span<const WriteExtent> extents,
                         std::vector<std::uint64_t> share_sizes, bool is_append)
    : order_(order),
      file_(file),
      writes_(order.writes_by_file_[file]),
      position_(writes_.entries_by_offset.emplace(extents.front().offset, this)),
      sequence_(++writes_.last_sequence),
      extents_(extents),
      unversioned_sizes_(std::move(share_sizes)),
      changed_(order.loop_),
      is_append_(is_append) {
  SetStartTime(order.loop_.Now());
  writes_.max_span_size =
      std::max(writes_.max_span_size, GetEnd(extents.back()) - extents.front().offset);
}

void WriteOrder::Entry::AddExtentsTo(std::map<std::uint64_t, std::uint64_t>& ends_by_offset) const {
  if (is_append_) return;  // It replaces no earlier write.
  for (const WriteExtent& extent : extents_) {
    std::uint64_t& end = ends_by_offset[extent.offset];
    end = std::max(end, GetEnd(extent));
  }
}

void WriteOrder::Entry::MarkSucceeded() {
  FindOverlappedWrite([&](Entry& earlier) {
    AddExtentsTo(earlier.later_ends_by_offset_);
    return false;
  });
}

WriteOrder::Entry::~Entry() {
  changed_.NotifyAll();
  writes_.entries_by_offset.erase(position_);
  if (writes_.entries_by_offset.empty()) order_.writes_by_file_.erase(file_);
}

void WriteOrder::Entry::SetStartTime(TimePoint start_time) {
  start_time_ = start_time;
  writes_.min_start_time = std::min(writes_.min_start_time, start_time);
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
  return FindOverlappedWrite([&](const Entry& earlier) {
    const std::vector<std::uint64_t>& sizes = earlier.unversioned_sizes_;
    return stripe_index < sizes.size() && sizes[stripe_index] > 0;
  });
}

std::vector<WriteExtent> WriteOrder::Entry::ListAppendedParts() const {
  std::vector<WriteExtent> parts;
  const Extent span = GetSpanningExtent(appended_span_, replaced_span_);
  if (span.size == 0) return parts;
  auto later_ends_by_offset = later_ends_by_offset_;
  for (const auto& [start_offset, other] : writes_.entries_by_offset) {
    if (start_offset >= GetEnd(extents_.back())) break;
    if (other->sequence_ > sequence_ && DoExtentsOverlap(other->extents_, extents_))
      other->AddExtentsTo(later_ends_by_offset);
  }
  auto later = later_ends_by_offset.begin();
  std::uint64_t offset = span.offset;
  for (const WriteExtent& extent : extents_) {
    const std::uint64_t end = std::min(GetEnd(extent), span.end());
    for (offset = std::max(offset, extent.offset); offset < end;) {
      const std::uint64_t part_end =
          later == later_ends_by_offset.end() ? end : std::min(end, later->first);
      if (offset < part_end) {
        parts.push_back({offset, extent.data.subspan(offset - extent.offset, part_end - offset)});
        offset = part_end;
      } else {
        offset = std::max(offset, later->second);
        ++later;
      }
    }
  }
  return parts;
}

WriteOrder::WriteOrder(EventLoop& loop) : loop_(loop) {
  loop.FillSecureRandom(std::as_writable_bytes(std::span(&client_id_, 1)));
}

void WriteOrder::RecordAppends(FileId file, const AppendHistory& appends) {
  const auto found = writes_by_file_.find(file);
  if (found == writes_by_file_.end()) return;
  const FileWrites& writes = found->second;
  const TimePoint loss_time =
      appends.max_age_us ? GetChangeTime(loop_.Now(), *appends.max_age_us) : TimePoint::min();
  if (writes.min_start_time <= loss_time) {
    for (const auto& [offset, entry] : writes.entries_by_offset)
      entry->may_have_missed_appends_ |= entry->start_time_ <= loss_time;
  }
  for (const auto& [append, age_us] : appends.entries) {
    const TimePoint latest_time = GetChangeTime(loop_.Now(), age_us);
    for (const auto& [offset, entry] : writes.entries_by_offset) {
      if (entry->start_time_ > latest_time) continue;
      if (entry->is_append_ && append.client_id == client_id_) continue;
      Extent& span = append.is_replacement ? entry->replaced_span_ : entry->appended_span_;
      span = GetSpanningExtent(span, append.extent);
    }
  }
}

}  // namespace stripeflow::client
