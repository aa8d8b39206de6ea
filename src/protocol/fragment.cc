#include "protocol/fragment.h"

#include <algorithm>

namespace stripeflow {
namespace {

constexpr std::uint32_t kPlannedGroupFlag = 1U << 31U;
constexpr std::uint32_t kSecondHolderFlag = 1U << 30U;

}  // namespace

void Fragment::EncodeTo(Encoder& encoder) const {
  const auto write = [&](const auto&... fields) { (encoder.Write(fields), ...); };
  const bool has_second_holder = second_holder_hint != kNoServer;
  write(home, version, tag,
        static_cast<std::uint32_t>(extents.size()) | (planned_group ? kPlannedGroupFlag : 0U) |
            (has_second_holder ? kSecondHolderFlag : 0U));
  for (const Extent& extent : extents) write(extent);
  write(crc, holder_hint);
  if (planned_group) write(*planned_group);
  if (has_second_holder) write(second_holder_hint);
}

bool Fragment::DecodeFrom(Decoder& decoder) {
  const auto read = [&](auto&... fields) { return (decoder.Read(fields) && ...); };
  std::uint32_t count_and_flags = 0;
  if (!read(home, version, tag, count_and_flags)) return false;
  extents.clear();
  while (extents.size() < (count_and_flags & ~(kPlannedGroupFlag | kSecondHolderFlag))) {
    if (!read(extents.emplace_back())) return false;
  }
  planned_group.reset();
  second_holder_hint = kNoServer;
  return read(crc, holder_hint) &&
         ((count_and_flags & kPlannedGroupFlag) == 0 || read(planned_group.emplace())) &&
         ((count_and_flags & kSecondHolderFlag) == 0 || read(second_holder_hint));
}

std::uint64_t Fragment::GetSize() const {
  std::uint64_t size = 0;
  for (const Extent& extent : extents) size += extent.size;
  return size;
}

Result<std::uint64_t> ValidateExtents(std::span<const Extent> extents, std::uint64_t max_size) {
  std::uint64_t size = 0;
  std::uint64_t previous_end = 0;
  for (const Extent& extent : extents) {
    if (extent.size > max_size - size) {
      return MakeError(EINVAL, "the sum of the extents' sizes exceeds max_size={}", max_size);
    }
    if (extent.size == 0 || extent.offset < previous_end ||
        extent.offset > kMaxFileSize - extent.size) {
      return MakeError(EINVAL, "extent with offset={} and size={} is invalid after end={}",
                       extent.offset, extent.size, previous_end);
    }
    size += extent.size;
    previous_end = extent.end();
  }
  return size;
}

Status ValidateFragment(const Fragment& fragment, std::size_t chunk_size) {
  if (fragment.extents.empty() || fragment.extents.size() > kMaxFragmentExtentCount) {
    return MakeError(EINVAL, "extent_count={} is not between 1 and {}", fragment.extents.size(),
                     kMaxFragmentExtentCount);
  }
  return ValidateExtents(fragment.extents, chunk_size).status();
}

std::uint64_t ParityGroup::GetSize() const {
  std::uint64_t size = 0;
  for (const GroupMember& member : members) size = std::max(size, member.fragment.GetSize());
  return size;
}

Status ValidateGroup(const ParityGroup& group, ServerId holder, std::size_t chunk_size) {
  if (group.members.empty() || group.members.size() > kMaxGroupMemberCount) {
    return MakeError(EINVAL, "member_count={} is not between 1 and {}", group.members.size(),
                     kMaxGroupMemberCount);
  }
  std::vector<ServerId> servers = {holder};
  for (const GroupMember& member : group.members) {
    SF_RETURN_IF_ERROR(ValidateFragment(member.fragment, chunk_size));
    servers.push_back(member.fragment.home);
    if (member.delegate) servers.push_back(member.delegate->server);
  }
  std::sort(servers.begin(), servers.end());
  const auto duplicate = std::adjacent_find(servers.begin(), servers.end());
  if (duplicate != servers.end()) {
    return MakeError(EINVAL, "parity group uses server={} twice", *duplicate);
  }
  return {};
}

}  // namespace stripeflow
