#include "store/space/file_runs.h"

#include <algorithm>

namespace stripeflow {
namespace {

// Data that is this close is contiguous, which bridges a batch header.
constexpr std::uint32_t kMaxGapSize = 4 * kBlockSize;
constexpr std::uint64_t kMinMeanPieceSize = 128 * kKiB;
// Bounds the memory of a waiting read.
constexpr std::size_t kMaxPrefetchRangeCount = 8;

std::uint64_t GetOffset(const StoredFragment& stored) {
  return stored.entry.fragment.extents.front().offset;
}

bool AreContiguous(const StoredFragment& first, const StoredFragment& second) {
  const std::uint32_t end = first.address.offset + first.address.size;
  return first.address.generation == second.address.generation && second.address.offset >= end &&
         second.address.offset - end <= kMaxGapSize;
}

bool Overlaps(const StoredFragment& stored, Extent range) {
  return GetOffset(stored) < range.end() &&
         range.offset < stored.entry.fragment.extents.back().end();
}

// From the fragment at `index` to the end of its contiguous part of `run`.
std::uint32_t GetContiguousSize(std::span<const StoredFragment> run, std::size_t index) {
  std::size_t last = index;
  while (last + 1 < run.size() && AreContiguous(run[last], run[last + 1])) ++last;
  return run[last].address.offset + run[last].address.size - run[index].address.offset;
}

}  // namespace

void KeepReadableFragments(std::vector<StoredFragment>& fragments) {
  std::vector<StoredFragment> kept;
  for (StoredFragment& stored : fragments) {
    const FragmentEntry& entry = stored.entry;
    if (!kept.empty() && kept.back().entry.fragment.extents == entry.fragment.extents) {
      kept.pop_back();
    }
    if (entry.state == FragmentState::kStored) kept.push_back(std::move(stored));
  }
  fragments = std::move(kept);
}

std::span<const StoredFragment> FindRun(std::span<const StoredFragment> fragments,
                                        std::uint64_t offset) {
  const Extent range = GetRunRange(offset);
  return {std::ranges::lower_bound(fragments, range.offset, {}, GetOffset),
          std::ranges::lower_bound(fragments, range.end(), {}, GetOffset)};
}

bool IsScattered(std::span<const StoredFragment> run) {
  std::uint64_t piece_count = 0;
  std::uint64_t size = 0;
  for (std::size_t index = 0; index < run.size(); ++index) {
    if (index == 0 || !AreContiguous(run[index - 1], run[index])) ++piece_count;
    size += run[index].address.size;
  }
  return piece_count > 1 && piece_count * kMinMeanPieceSize > size;
}

Extent GetPrefetchLookupRange(Extent range) {
  const std::uint64_t begin = GetRunRange(range.offset).offset;
  return {begin, std::max(GetRunRange(range.end() - 1).end(), range.end() + range.size) - begin};
}

std::vector<PrefetchRange> PlanPrefetch(std::vector<StoredFragment> fragments, Extent range,
                                        bool is_sequential) {
  using enum PrefetchRange::Kind;
  KeepReadableFragments(fragments);
  std::vector<PrefetchRange> ranges;
  bool is_scattered = false;
  for (const StoredFragment& stored : fragments) {
    if (ranges.size() == kMaxPrefetchRangeCount) break;
    if (!Overlaps(stored, range)) {
      if (is_scattered && is_sequential && Overlaps(stored, {range.end(), range.size})) {
        ranges.push_back({stored.address, kReadAhead});
      }
      continue;
    }
    const std::span<const StoredFragment> run = FindRun(fragments, GetOffset(stored));
    const auto index = static_cast<std::size_t>(&stored - run.data());
    is_scattered = run.size() == 1 || IsScattered(run);
    if (is_scattered) {
      ranges.push_back({stored.address});
    } else {
      const bool continues = GetOffset(run.front()) < range.offset;
      ranges.push_back({stored.address, continues ? kRunContinuation : kRunStart,
                        GetContiguousSize(run, index)});
    }
  }
  return ranges;
}

}  // namespace stripeflow
