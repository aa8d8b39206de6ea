#include "store/space/segment_table.h"

#include <algorithm>
#include <bit>

namespace stripeflow {
namespace {

// Data may take the third last free segment and control records the second last. The last one is
// for the cleaner, which needs at most one to empty another.
constexpr std::size_t kFreeCountForControl = 2;
// The free segments above, and the head.
constexpr std::uint32_t kReservedCount = SegmentTable::kFreeCountForData + 1;
constexpr std::uint64_t kMinSegmentCount = 2 * kReservedCount;

constexpr std::uint64_t kPreferredSegmentSize = 8 * kMiB;
constexpr std::uint64_t kMaxSegmentSize = 1 * kGiB;

std::uint64_t GetMinSegmentSize(std::size_t chunk_size) {
  return std::bit_ceil(std::max(8 * chunk_size, 16 * kBlockSize));
}

}  // namespace

Result<std::uint32_t> ChooseSegmentSize(const StoreOptions& options) {
  if (options.chunk_size == 0 || options.chunk_size > kMaxChunkSize) {
    return MakeError(EINVAL, "chunk_size={} is not between 1 and {}", options.chunk_size,
                     kMaxChunkSize);
  }
  const std::uint64_t min_size = GetMinSegmentSize(options.chunk_size);
  std::uint64_t size = options.segment_size;
  if (size == 0) {
    // From 64 to 65,536 segments: a small reserve on small disks, a small table on large ones.
    size = std::min(std::bit_floor(options.capacity / 64), kPreferredSegmentSize);
    size = std::max({size, 2 * min_size, std::bit_ceil(options.capacity / 65536)});
    size = std::min(size, kMaxSegmentSize);
  }
  if (size < min_size || size > kMaxSegmentSize || size % kBlockSize != 0) {
    return MakeError(
        EINVAL,
        "segment_size={} is not a multiple of {} between {} and {}, as chunk_size={} requires",
        size, kBlockSize, min_size, kMaxSegmentSize, options.chunk_size);
  }
  if (options.capacity < kMinSegmentCount * size) {
    return MakeError(EINVAL, "capacity={} is below the minimum of {} bytes", options.capacity,
                     kMinSegmentCount * size);
  }
  return static_cast<std::uint32_t>(size);
}

SegmentTable::SegmentTable(const StoreOptions& options, std::uint32_t segment_size,
                           const std::vector<SegmentUsage>& usages, const LogCursor& head)
    : segment_size_(segment_size),
      payload_size_(segment_size - segment_size / 32 - options.chunk_size - 4 * kBlockSize),
      configured_count_(std::min(options.capacity / segment_size, kMaxSegmentCount)),
      max_count_(configured_count_),
      segments_(head.segment + 1),
      open_{head.segment},
      head_(head) {
  for (const SegmentUsage& usage : usages) {
    if (usage.segment >= segments_.size()) segments_.resize(usage.segment + 1);
    if (usage.live_size == 0) continue;
    segments_[usage.segment] = {usage.generation, static_cast<std::uint32_t>(usage.live_size),
                                State::kSealed};
    live_size_ += usage.live_size;
  }
  segments_[head.segment].generation = head.generation;
  segments_[head.segment].state = State::kOpen;
  for (std::uint32_t segment = 0; segment < segments_.size(); ++segment) {
    if (segments_[segment].state == State::kFree) free_.insert(segment);
  }
}

std::uint64_t SegmentTable::GetUsableSize(std::uint64_t segment_count) const {
  // A quarantined segment cannot be cleaned, so its free space is unusable until all of it is dead.
  const std::uint64_t unusable_count = kReservedCount + quarantined_count_;
  return (std::max(segment_count, unusable_count) - unusable_count) * payload_size_;
}

bool SegmentTable::CanWrite(SpaceClass space_class) const {
  if (space_class == SpaceClass::kData) return free_.size() >= kFreeCountForData;
  return space_class == SpaceClass::kRelocation || free_.size() >= kFreeCountForControl;
}

bool SegmentTable::Contains(const DataAddress& address) const {
  return address.segment < segments_.size() && address.generation != 0 &&
         segments_[address.segment].generation == address.generation;
}

std::uint32_t SegmentTable::GetReadableEnd(std::uint32_t segment) const {
  if (segment == head_.segment) return head_.offset;
  return segments_[segment].state == State::kOpen ? 0 : segment_size_;
}

std::optional<std::uint32_t> SegmentTable::Open(std::uint64_t generation) {
  if (free_.empty()) return std::nullopt;
  const std::uint32_t segment = free_.extract(free_.begin()).value();
  SF_CHECK(segments_[segment].state == State::kFree && segments_[segment].live_size == 0);  // I8
  segments_[segment] = {.generation = generation, .state = State::kOpen};
  open_.push_back(segment);
  return segment;
}

void SegmentTable::UpdateUsage(const SegmentUsage& usage) {
  Segment& segment = segments_.at(usage.segment);
  live_size_ += usage.live_size - segment.live_size;
  segment.live_size = static_cast<std::uint32_t>(usage.live_size);
  MarkDeadIfEmpty(usage.segment);
}

void SegmentTable::AdvanceHead(const LogCursor& head) {
  head_ = head;
  while (open_.front() != head.segment) {
    segments_[open_.front()].state = State::kSealed;
    MarkDeadIfEmpty(open_.front());
    open_.erase(open_.begin());
  }
}

void SegmentTable::MarkDeadIfEmpty(std::uint32_t segment) {
  State& state = segments_[segment].state;
  if (segments_[segment].live_size != 0) return;
  if (state != State::kSealed && state != State::kQuarantined) return;
  if (state == State::kQuarantined) --quarantined_count_;
  state = State::kDead;
  dead_.push_back(segment);
  ++dead_count_;
}

std::vector<SegmentUsage> SegmentTable::ListUsedSegments() const {
  std::vector<SegmentUsage> usages;
  for (std::uint32_t index = 0; index < segments_.size(); ++index) {
    const Segment& segment = segments_[index];
    if (segment.live_size == 0 && segment.state != State::kOpen) continue;
    usages.push_back({index, segment.generation, segment.live_size});
  }
  return usages;
}

void SegmentTable::ReturnDeadSegments(const std::vector<std::uint32_t>& segments) {
  dead_.insert(dead_.end(), segments.begin(), segments.end());
}

void SegmentTable::Retain(const std::vector<std::uint32_t>& segments) {
  for (const std::uint32_t segment : segments) {
    if (free_.erase(segment) == 0) continue;
    segments_[segment].state = State::kSealed;
    MarkDeadIfEmpty(segment);
  }
}

void SegmentTable::Release(const std::vector<std::uint32_t>& segments) {
  for (const std::uint32_t segment : segments) {
    SF_CHECK(segments_[segment].state == State::kDead && segments_[segment].live_size == 0);  // I8
    segments_[segment] = {};
  }
  free_.insert(segments.begin(), segments.end());
  dead_count_ -= segments.size();
}

void SegmentTable::AddSegments(std::uint32_t count) {
  for (; count > 0; --count) {
    free_.insert(allocated_count());
    segments_.emplace_back();
  }
}

void SegmentTable::SetGrowthEnabled(bool is_enabled) {
  max_count_ = is_enabled ? configured_count_ : 0;
}

void SegmentTable::SetCountLimit(std::uint64_t count) {
  count_limit_ = std::clamp<std::uint64_t>(count, kReservedCount, kMaxSegmentCount);
}

// With one segment less, cleaning can still free the segments that control records need.
bool SegmentTable::CanShrink() const {
  return allocated_count() > count_limit_ && free_.size() > kFreeCountForControl &&
         live_size_ <= GetUsableSize(allocated_count());
}

bool SegmentTable::RemoveExcessSegment() {
  if (!CanShrink() || free_.erase(allocated_count() - 1) == 0) return false;
  segments_.pop_back();
  return true;
}

std::optional<SegmentUsage> SegmentTable::ChooseExcessVictim() const {
  const Segment& last = segments_.back();
  if (!CanShrink() || last.state != State::kSealed) return std::nullopt;
  return SegmentUsage{allocated_count() - 1, last.generation, last.live_size};
}

std::optional<SegmentUsage> SegmentTable::ChooseVictim(double max_live_fraction) const {
  std::optional<SegmentUsage> victim;
  auto limit = static_cast<std::uint64_t>(max_live_fraction * payload_size_) + 1;
  for (std::uint32_t index = 0; index < segments_.size(); ++index) {
    const Segment& segment = segments_[index];
    if (segment.state != State::kSealed || segment.live_size >= limit) continue;
    victim = {index, segment.generation, segment.live_size};
    limit = segment.live_size;
  }
  return victim;
}

bool SegmentTable::Quarantine(const SegmentUsage& victim) {
  if (GetLiveSize(victim) == 0) return false;
  Segment& segment = segments_[victim.segment];
  if (segment.state != State::kSealed) return false;
  segment.state = State::kQuarantined;
  ++quarantined_count_;
  return true;
}

std::optional<SegmentUsage> SegmentTable::FindQuarantined(std::uint32_t segment) const {
  for (std::uint32_t step = 1; quarantined_count_ != 0 && step <= allocated_count(); ++step) {
    const std::uint32_t index = (segment + step) % allocated_count();
    const Segment& found = segments_[index];
    if (found.state == State::kQuarantined) {
      return SegmentUsage{index, found.generation, found.live_size};
    }
  }
  return std::nullopt;
}

}  // namespace stripeflow
