#include "simulation/cluster/space_usage.h"

#include <algorithm>

#include "simulation/cluster/store_contents.h"

namespace stripeflow::simulation {
namespace {

std::uint64_t ComputeUnionSize(std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::offset);
  std::uint64_t size = 0;
  std::uint64_t covered_end = 0;
  for (const Extent& extent : extents) {
    size += std::max(covered_end, extent.end()) - std::max(covered_end, extent.offset);
    covered_end = std::max(covered_end, extent.end());
  }
  return size;
}

void AddRecords(const FileRecords& records, SpaceUsage& usage) {
  std::vector<Extent> visible_extents;
  for (const StoredFragment& stored : records.fragments) {
    const Fragment& fragment = stored.entry.fragment;
    if (fragment.home != records.server) {
      usage.delegated_bytes += fragment.GetSize();
    } else if (stored.entry.state != FragmentState::kStored) {
      usage.absent_bytes += fragment.GetSize();
    } else {
      usage.fragment_bytes += fragment.GetSize();
      const std::uint64_t end = records.state.GetVisibleEnd(records.server, fragment.version);
      for (const Extent& extent : fragment.extents) {
        if (extent.offset >= end) break;
        visible_extents.push_back({extent.offset, std::min(extent.size, end - extent.offset)});
      }
    }
  }
  usage.visible_bytes += ComputeUnionSize(std::move(visible_extents));
  for (const StoredGroup& stored : records.groups) usage.parity_bytes += stored.group.GetSize();
}

}  // namespace

std::string SpaceUsage::Describe() const {
  return fmt::format(
      "fragment_bytes={} visible_bytes={} delegated_bytes={} absent_bytes={} parity_bytes={}",
      fragment_bytes, visible_bytes, delegated_bytes, absent_bytes, parity_bytes);
}

SpaceUsage MeasureSpaceUsage(Cluster& cluster) {
  SpaceUsage usage;
  for (const FileRecords& records : ListAllRecords(cluster)) AddRecords(records, usage);
  return usage;
}

}  // namespace stripeflow::simulation
