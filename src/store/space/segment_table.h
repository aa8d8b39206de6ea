#pragma once

#include <optional>
#include <set>
#include <vector>

#include "store/index/index_schema.h"
#include "store/store_options.h"

namespace stripeflow {

// What a record needs in order to be written. Each class leaves a reserve to the later ones.
enum class SpaceClass : std::uint8_t { kData, kControl, kRelocation };

// Returns the segment size with which to format a disk, or EINVAL.
Result<std::uint32_t> ChooseSegmentSize(const StoreOptions& options);

// The state of every segment: free -> open -> sealed -> dead -> free.
class SegmentTable {
 public:
  // With fewer free segments, new data waits.
  static constexpr std::size_t kFreeCountForData = 3;

  // Segments without live records are free, so the index must be flushed or Retain must follow.
  SegmentTable(const StoreOptions& options, std::uint32_t segment_size,
               const std::vector<SegmentUsage>& usages, const LogCursor& head);

  // The sum of the charges of all stored records.
  std::uint64_t live_size() const { return live_size_; }
  // Up to this `live_size`, cleaning can always free a segment.
  std::uint64_t GetUsableSize() const {
    return GetUsableSize(std::min(std::max(max_count_, allocated_count()), count_limit_));
  }
  // The same for a log of `segment_count` segments.
  std::uint64_t GetUsableSize(std::uint64_t segment_count) const;
  std::uint32_t allocated_count() const { return static_cast<std::uint32_t>(segments_.size()); }
  std::size_t free_count() const { return free_.size(); }
  std::size_t dead_count() const { return dead_count_; }
  std::uint32_t GetGrowthLimit() const {
    const std::uint32_t count = std::min(max_count_, count_limit_);
    return count - std::min(count, allocated_count());
  }
  bool CanWrite(SpaceClass space_class) const;

  // 0 if the segment of `usage` has been reused.
  std::uint64_t GetLiveSize(const SegmentUsage& usage) const {
    return Contains({usage.generation, usage.segment}) ? segments_[usage.segment].live_size : 0;
  }
  // Whether `address` still refers to the current use of its segment.
  bool Contains(const DataAddress& address) const;
  // The offset up to which `segment` is immutable for its current use.
  std::uint32_t GetReadableEnd(std::uint32_t segment) const;

  // Opens a free segment for the log, preferring one that was written before.
  std::optional<std::uint32_t> Open(std::uint64_t generation);
  // Records what the index has applied.
  void UpdateUsage(const SegmentUsage& usage);
  void AdvanceHead(const LogCursor& head);

  // The segments that are open or have live records.
  std::vector<SegmentUsage> ListUsedSegments() const;
  const LogCursor& head() const { return head_; }

  // A dead segment has no live record. It can be released once the index has been flushed since.
  std::vector<std::uint32_t> TakeDeadSegments() { return std::exchange(dead_, {}); }
  // Undoes TakeDeadSegments.
  void ReturnDeadSegments(const std::vector<std::uint32_t>& segments);
  // Makes those of `segments` that are free dead.
  void Retain(const std::vector<std::uint32_t>& segments);
  void Release(const std::vector<std::uint32_t>& segments);

  void AddSegments(std::uint32_t count);
  // While the file system is full, the capacity is what is already allocated.
  void SetGrowthEnabled(bool is_enabled);

  // Segments beyond `count` take space that the index needs, so they do not count as usable.
  void SetCountLimit(std::uint64_t count);
  bool IsLimitedByIndex() const {
    return count_limit_ < std::max(configured_count_, allocated_count());
  }
  // Removes the last segment if it is beyond the limit and free, and the reserves allow that.
  bool RemoveExcessSegment();
  // The last segment, if cleaning it lets RemoveExcessSegment remove it.
  std::optional<SegmentUsage> ChooseExcessVictim() const;

  // The sealed segment with the least live data, if that is at most `max_live_fraction` of what a
  // segment holds. With 1, cleaning it still gains space.
  std::optional<SegmentUsage> ChooseVictim(double max_live_fraction) const;
  // Call after cleaning. If `victim` still has live data, excludes it from ChooseVictim and returns
  // true.
  bool Quarantine(const SegmentUsage& victim);
  // The next quarantined segment after `segment`, in cyclic order.
  std::optional<SegmentUsage> FindQuarantined(std::uint32_t segment) const;

 private:
  enum class State : std::uint8_t { kFree, kOpen, kSealed, kQuarantined, kDead };
  struct Segment {
    std::uint64_t generation = 0;
    std::uint32_t live_size = 0;
    State state = State::kFree;
  };

  bool CanShrink() const;
  void MarkDeadIfEmpty(std::uint32_t segment);

  const std::uint32_t segment_size_;
  // The live size that a segment certainly holds, after headers, padding and its unused end.
  const std::uint64_t payload_size_;
  const std::uint32_t configured_count_;
  std::uint32_t max_count_;
  std::uint32_t count_limit_ = kMaxSegmentCount;
  std::vector<Segment> segments_;
  std::set<std::uint32_t> free_;
  // In log order; the first one has the head.
  std::vector<std::uint32_t> open_;
  std::vector<std::uint32_t> dead_;
  // Includes the segments that were taken but not yet released.
  std::size_t dead_count_ = 0;
  std::uint32_t quarantined_count_ = 0;
  std::uint64_t live_size_ = 0;
  LogCursor head_;
};

}  // namespace stripeflow
