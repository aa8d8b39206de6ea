#include "check/file_history.h"

#include <algorithm>

namespace stripeflow::check {
namespace {

constexpr std::uint64_t kMaxOffset = std::numeric_limits<std::int64_t>::max();

}  // namespace

FileHistory::FileHistory(bool splits_calls) : splits_calls_(splits_calls), segments_{{0, {}}} {
  EndMutation(*BeginMutation({.kind = CallKind::kTruncate}), /*is_acknowledged=*/true);
}

std::shared_ptr<FileHistory::Mutation> FileHistory::BeginMutation(const Call& call) {
  auto mutation =
      std::make_shared<Mutation>(Mutation{call.kind, call.write_id, call.ranges, call.size});
  std::erase_if(mutation->ranges, [](Range range) { return range.size == 0; });
  for (const Range range : mutation->ranges) mutation->size = std::max(mutation->size, range.end());
  if (call.kind == CallKind::kTruncate) mutation->ranges = {{call.size, kMaxOffset - call.size}};

  const std::lock_guard lock(mutex_);
  mutation->begin_time = ++now_;
  sizes_.push_back({mutation});
  for (const Range range : mutation->ranges) {
    const auto end = SplitAt(range.end());
    for (auto segment = SplitAt(range.offset); segment != end; ++segment) {
      Candidates& candidates = segment->second;
      if (candidates.empty() || candidates.back().mutation != mutation) {
        candidates.push_back({mutation});
      }
    }
  }
  return mutation;
}

void FileHistory::EndMutation(Mutation& mutation, bool is_acknowledged) {
  const std::lock_guard lock(mutex_);
  mutation.end_time = ++now_;
  mutation.is_acknowledged = is_acknowledged;
  if (!is_acknowledged) return;
  for (const Range range : mutation.ranges) Supersede(mutation, range);
  SupersedeSizes(mutation);
}

FileHistory::Time FileHistory::BeginQuery() {
  const std::lock_guard lock(mutex_);
  query_begin_times_.insert(++now_);
  return now_;
}

Expectation FileHistory::EndQuery(Time begin_time, const std::vector<Range>& ranges) {
  const std::lock_guard lock(mutex_);
  Expectation expectation;
  AddAllowedSizes(begin_time, expectation);
  for (const Range range : ranges) AddAllowedWrites(begin_time, range, expectation);
  query_begin_times_.erase(begin_time);
  return expectation;
}

void FileHistory::ObserveWinner(Time begin_time, Range range, WriteId id) {
  const std::lock_guard lock(mutex_);
  const auto end = SplitAt(range.end());
  ++now_;
  for (auto segment = SplitAt(range.offset); segment != end; ++segment) {
    Candidates& candidates = segment->second;
    const bool has_winner = std::ranges::any_of(candidates, [&](const Candidate& candidate) {
      return candidate.mutation->write_id == id && candidate.mutation->IsAcknowledgedAt(begin_time);
    });
    if (!has_winner) continue;
    for (auto& [mutation, expiry_time] : candidates) {
      if (mutation->write_id == id || !mutation->IsAcknowledgedAt(begin_time)) continue;
      expiry_time = std::min(expiry_time, now_);
    }
  }
}

void FileHistory::ObserveSize(Time begin_time, std::uint64_t size) {
  const std::lock_guard lock(mutex_);
  bool has_winner = false;
  for (const auto& [mutation, expiry_time] : sizes_) {
    if (expiry_time < begin_time) continue;
    if (!mutation->IsAcknowledgedAt(begin_time)) return;
    has_winner |= mutation->size == size && expiry_time == kNever;
  }
  if (!has_winner || size < GetMinimumSize(begin_time)) return;
  ++now_;
  for (auto& [mutation, expiry_time] : sizes_) {
    if (mutation->size != size) expiry_time = std::min(expiry_time, now_);
  }
}

std::set<WriteId> FileHistory::ListAcknowledgedWrites() const {
  const std::lock_guard lock(mutex_);
  std::set<WriteId> ids;
  for (const auto& segment : segments_) {
    for (const auto& [mutation, expiry_time] : segment.second) {
      if (mutation->is_acknowledged && mutation->kind == CallKind::kWrite) {
        ids.insert(mutation->write_id);
      }
    }
  }
  return ids;
}

std::size_t FileHistory::GetEntryCount() const {
  const std::lock_guard lock(mutex_);
  std::size_t count = sizes_.size();
  for (const auto& segment : segments_) count += segment.second.size();
  return count;
}

FileHistory::SegmentMap::iterator FileHistory::SplitAt(std::uint64_t offset) {
  return segments_.try_emplace(offset, std::prev(segments_.upper_bound(offset))->second).first;
}

void FileHistory::RemoveExpired(Candidates& candidates) const {
  const Time oldest_time = query_begin_times_.empty() ? kNever : *query_begin_times_.begin();
  std::erase_if(candidates,
                [&](const Candidate& candidate) { return candidate.expiry_time < oldest_time; });
}

void FileHistory::Supersede(const Mutation& mutation, Range range) {
  const auto end = SplitAt(range.end());
  for (auto segment = SplitAt(range.offset); segment != end;) {
    for (Candidate& candidate : segment->second) {
      if (candidate.mutation->end_time > mutation.begin_time) continue;
      candidate.expiry_time = std::min(candidate.expiry_time, now_);
    }
    RemoveExpired(segment->second);
    const bool is_redundant =
        segment != segments_.begin() && std::prev(segment)->second == segment->second;
    segment = is_redundant ? segments_.erase(segment) : std::next(segment);
  }
}

// A truncate supersedes every earlier size. Another mutation supersedes the earlier ones that it
// exceeds, except truncates: a failed one can still be applied to what preceded it.
void FileHistory::SupersedeSizes(const Mutation& mutation) {
  for (Candidate& candidate : sizes_) {
    const Mutation& earlier = *candidate.mutation;
    const bool is_exceeded = earlier.kind != CallKind::kTruncate && earlier.size <= mutation.size;
    if (earlier.end_time < mutation.begin_time &&
        (mutation.kind == CallKind::kTruncate || is_exceeded)) {
      candidate.expiry_time = std::min(candidate.expiry_time, now_);
    }
  }
  RemoveExpired(sizes_);
}

// An acknowledged size holds, apart from what a truncate that may follow it removes.
std::uint64_t FileHistory::GetMinimumSize(Time begin_time) const {
  std::vector<const Mutation*> truncates;
  for (const auto& [mutation, expiry_time] : sizes_) {
    if (mutation->kind == CallKind::kTruncate) truncates.push_back(mutation.get());
  }
  std::uint64_t minimum_size = 0;
  for (const auto& [mutation, expiry_time] : sizes_) {
    if (!mutation->IsAcknowledgedAt(begin_time)) continue;
    std::uint64_t size = mutation->size;
    for (const Mutation* truncate : truncates) {
      if (truncate->end_time > mutation->begin_time) size = std::min(size, truncate->size);
    }
    minimum_size = std::max(minimum_size, size);
  }
  return minimum_size;
}

void FileHistory::AddAllowedSizes(Time begin_time, Expectation& expectation) const {
  const std::uint64_t minimum_size = GetMinimumSize(begin_time);
  std::set<std::uint64_t> sizes;
  for (const auto& [mutation, expiry_time] : sizes_) {
    if (expiry_time < begin_time || mutation->size < minimum_size) continue;
    sizes.insert(mutation->size);
    expectation.allows_intermediate_sizes |=
        splits_calls_ && !mutation->IsAcknowledgedAt(begin_time);
  }
  expectation.sizes.assign(sizes.begin(), sizes.end());
}

void FileHistory::AddAllowedWrites(Time begin_time, Range range, Expectation& expectation) const {
  auto segment = std::prev(segments_.upper_bound(range.offset));
  for (std::uint64_t offset = range.offset; offset < range.end(); ++segment) {
    const auto next = std::next(segment);
    const std::uint64_t end = std::min(range.end(), next->first);
    ExpectedRange& expected =
        expectation.ranges.emplace_back(ExpectedRange{{offset, end - offset}});
    for (const auto& [mutation, expiry_time] : segment->second) {
      if (expiry_time > begin_time) expected.write_ids.push_back(mutation->write_id);
    }
    offset = end;
  }
}

}  // namespace stripeflow::check
