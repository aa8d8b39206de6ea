#include "client/write/write_order.h"

#include "client/extent_list.h"
#include "client/file_queries.h"

namespace stripeflow::client {

WriteOrder::Entry* WriteOrder::Entry::FindPredecessor() const {
  const auto& entries = writes_.entries_by_offset;
  for (auto position = entries.lower_bound(GetEnd(extents_.back())); position != entries.begin();) {
    const auto [offset, other] = *--position;
    if (offset + writes_.max_span_size <= extents_.front().offset) break;
    if (other->sequence_ < sequence_ && DoExtentsOverlap(other->extents_, extents_)) return other;
  }
  return nullptr;
}

WriteOrder::Entry::Entry(WriteOrder& order, FileId file, std::span<const WriteExtent> extents,
                         bool is_append)
    : order_(order),
      file_(file),
      writes_(order.writes_by_file_[file]),
      position_(writes_.entries_by_offset.emplace(extents.front().offset, this)),
      sequence_(++writes_.last_sequence),
      extents_(extents),
      ended_(order.loop_),
      is_append_(is_append) {
  SetStartTime(order.loop_.Now());
  writes_.max_span_size =
      std::max(writes_.max_span_size, GetEnd(extents.back()) - extents.front().offset);
}

WriteOrder::Entry::~Entry() {
  ended_.NotifyAll();
  writes_.entries_by_offset.erase(position_);
  if (writes_.entries_by_offset.empty()) order_.writes_by_file_.erase(file_);
}

void WriteOrder::Entry::SetStartTime(TimePoint start_time) {
  start_time_ = start_time;
  writes_.min_start_time = std::min(writes_.min_start_time, start_time);
}

Task<> WriteOrder::Entry::WaitForPredecessors() const {
  while (Entry* predecessor = FindPredecessor()) co_await predecessor->ended_.Wait();
}

std::vector<WriteExtent> WriteOrder::Entry::ListAppendedParts() const {
  std::vector<WriteExtent> parts;
  const Extent span = GetSpanningExtent(appended_span_, replaced_span_);
  for (const WriteExtent& extent : extents_) {
    const std::uint64_t offset = std::max(extent.offset, span.offset);
    const std::uint64_t end = std::min(GetEnd(extent), span.end());
    if (offset < end)
      parts.push_back({offset, extent.data.subspan(offset - extent.offset, end - offset)});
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
