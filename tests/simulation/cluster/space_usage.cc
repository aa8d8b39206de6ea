#include "simulation/cluster/space_usage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace stripeflow::simulation {
namespace {

constexpr std::size_t kNoLimit = 1 << 20;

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

std::string DescribeFragment(const Fragment& fragment) {
  return fmt::format("home={} version={:x} tag={:x} [{},{}) size={}", fragment.home,
                     fragment.version, fragment.tag, fragment.extents.front().offset,
                     fragment.extents.back().end(), fragment.GetSize());
}

void AddFragments(ServerId server, const FileListing& file,
                  const std::vector<StoredFragment>& fragments, SpaceUsage& usage) {
  std::vector<Extent> visible_extents;
  for (const StoredFragment& stored : fragments) {
    const Fragment& fragment = stored.entry.fragment;
    spdlog::trace("server {} file {} state={} {}", server, file.file,
                  static_cast<int>(stored.entry.state), DescribeFragment(fragment));
    if (fragment.home != server) {
      usage.delegated_bytes += fragment.GetSize();
    } else if (stored.entry.state != FragmentState::kStored) {
      usage.absent_bytes += fragment.GetSize();
    } else {
      usage.fragment_bytes += fragment.GetSize();
      const std::uint64_t end = file.state.GetVisibleEnd(server, fragment.version);
      for (const Extent& extent : fragment.extents) {
        if (extent.offset >= end) break;
        visible_extents.push_back({extent.offset, std::min(extent.size, end - extent.offset)});
      }
    }
  }
  usage.visible_bytes += ComputeUnionSize(std::move(visible_extents));
}

Task<Status> AddStore(ServerId server, Store& store, SpaceUsage& usage) {
  SF_CO_ASSIGN_OR_RETURN(const auto files, co_await store.ListFiles(0, kNoLimit));
  const FragmentKey first_key;
  for (const FileListing& file : files) {
    SF_CO_ASSIGN_OR_RETURN(const auto fragments,
                           co_await store.ListFragments(file.file, first_key, kNoLimit));
    AddFragments(server, file, fragments, usage);
    SF_CO_ASSIGN_OR_RETURN(const auto groups, co_await store.ListGroups(file.file, 0, kNoLimit));
    for (const StoredGroup& stored : groups) {
      usage.parity_bytes += stored.group.GetSize();
      for (const GroupMember& member : stored.group.members) {
        spdlog::trace("server {} file {} group={:x} {}", server, file.file, stored.group.id,
                      DescribeFragment(member.fragment));
      }
    }
  }
  co_return Status();
}

}  // namespace

std::string SpaceUsage::Describe() const {
  return fmt::format(
      "fragment_bytes={} visible_bytes={} delegated_bytes={} absent_bytes={} parity_bytes={}",
      fragment_bytes, visible_bytes, delegated_bytes, absent_bytes, parity_bytes);
}

SpaceUsage MeasureSpaceUsage(Cluster& cluster) {
  SpaceUsage usage;
  for (const auto& server : cluster.servers()) {
    if (server->store() == nullptr) {
      cluster.history.ReportViolation(server->host() + " stopped without a fault");
      break;
    }
    cluster.history.Expect(cluster.Run(AddStore(server->id(), *server->store(), usage)),
                           "listing the records of " + server->host());
  }
  return usage;
}

}  // namespace stripeflow::simulation
