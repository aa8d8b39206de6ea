#include "server/flows/read_plan.h"

#include <algorithm>

#include "redundancy/reconciler/winner_sweep.h"

namespace stripeflow {
namespace {

void AppendSegment(std::vector<ReadSegment>& segments, const ReadSegment& segment,
                   std::size_t chunk_size) {
  if (!segments.empty() && segment.offset % chunk_size != 0) {
    ReadSegment& last = segments.back();
    if (last.fragment_index == segment.fragment_index &&
        last.offset + last.size == segment.offset &&
        last.fragment_offset + last.size == segment.fragment_offset) {
      last.size += segment.size;
      return;
    }
  }
  segments.push_back(segment);
}

}  // namespace

Result<std::vector<ReadSegment>> PlanRead(const RangeSnapshot& snapshot, ServerId home,
                                          std::span<const Extent> ranges, std::size_t chunk_size) {
  const FileState& state = snapshot.state;
  if (state.is_deleted) return MakeError(ESTALE, "the file is deleted");
  const Version damage_version = state.GetDamageVersion(home);
  const std::uint64_t damage_end = state.GetVisibleEnd(home, damage_version);
  WinnerSweep sweep(snapshot, home);
  std::vector<ReadSegment> segments;
  std::uint32_t output_offset = 0;
  for (const Extent& range : ranges) {
    for (std::uint64_t offset = range.offset; offset < range.end();) {
      std::uint64_t end = std::min(range.end(), offset + chunk_size - output_offset % chunk_size);
      const WinnerSweep::Candidate* winner = sweep.FindWinner(offset, end);
      if ((winner ? winner->entry->fragment.version : 0) < damage_version && offset < damage_end) {
        return MakeError(EIO, "local_offset={} was on a lost disk and cannot be reconstructed",
                         offset);
      }
      const auto size = static_cast<std::uint32_t>(end - offset);
      if (winner != nullptr) {
        SF_CHECK(offset < state.GetVisibleEnd(home, winner->entry->fragment.version));  // I5
        const auto fragment_offset =
            static_cast<std::uint32_t>(winner->fragment_offset + offset - winner->start);
        AppendSegment(segments, {output_offset, size, winner->fragment_index, fragment_offset},
                      chunk_size);
      }
      output_offset += size;
      offset = end;
    }
  }
  return segments;
}

}  // namespace stripeflow
