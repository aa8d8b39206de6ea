#include "api/modification_log.h"

#include <algorithm>

#include "protocol/data_messages.h"

namespace stripeflow::internal {
namespace {

// Of one file. Beyond it, the oldest ones count as one.
constexpr std::size_t kMaxAttemptCount = 1024;

}  // namespace

bool DoExtentsOverlap(const ModifiedExtents& left, const ModifiedExtents& right) {
  auto other = right.begin();
  for (const Extent& extent : left) {
    while (other != right.end() && other->end() <= extent.offset) ++other;
    if (other != right.end() && other->offset < extent.end()) return true;
  }
  return false;
}

std::uint64_t ModificationLog::BeginModification() {
  unfinished_sequences_.insert(unfinished_sequences_.end(), ++last_sequence_);
  return last_sequence_;
}

void ModificationLog::EndModification(std::uint64_t sequence) {
  unfinished_sequences_.erase(sequence);
  if (attempts_.size() <= 2 * retained_file_count_) return;
  for (auto& [file, attempts] : attempts_) RemoveOldAttempts(attempts);
  std::erase_if(attempts_, [](const auto& entry) { return entry.second.empty(); });
  retained_file_count_ = attempts_.size();
}

bool ModificationLog::TryRecordAttempt(std::uint64_t sequence, FileId file,
                                       const ModifiedExtents& extents) {
  const auto is_later_overlap = [&](const Attempt& other) {
    return other.sequence > sequence && DoExtentsOverlap(other.extents, extents);
  };
  if (sequence != last_sequence_) {
    const auto found = attempts_.find(file);
    if (found != attempts_.end() && std::ranges::any_of(found->second, is_later_overlap))
      return false;
  }
  if (extents.empty() || sequence == *unfinished_sequences_.begin()) return true;
  std::deque<Attempt>& attempts = attempts_[file];
  RemoveOldAttempts(attempts);
  attempts.push_back({sequence, extents});
  if (attempts.size() <= kMaxAttemptCount) return true;
  const Attempt first = std::move(attempts.front());
  attempts.pop_front();
  Attempt& second = attempts.front();
  Extent span;
  for (const Extent& extent : first.extents) span = GetSpanningExtent(span, extent);
  for (const Extent& extent : second.extents) span = GetSpanningExtent(span, extent);
  second = {std::max(first.sequence, second.sequence), {span}};
  return true;
}

void ModificationLog::RemoveOldAttempts(std::deque<Attempt>& attempts) const {
  while (!attempts.empty() && (unfinished_sequences_.empty() ||
                               attempts.front().sequence <= *unfinished_sequences_.begin())) {
    attempts.pop_front();
  }
}

}  // namespace stripeflow::internal
