#include "protocol/fragment.h"

#include <algorithm>

namespace stripeflow {

std::uint64_t Fragment::GetSize() const {
  std::uint64_t size = 0;
  for (const Extent& extent : extents) size += extent.size;
  return size;
}

Status ValidateFragment(const Fragment& fragment, std::size_t chunk_size) {
  if (fragment.extents.empty() || fragment.extents.size() > kMaxFragmentExtentCount) {
    return MakeError(EINVAL, "extent_count={} is not between 1 and {}", fragment.extents.size(),
                     kMaxFragmentExtentCount);
  }
  std::uint64_t previous_end = 0;
  for (const Extent& extent : fragment.extents) {
    if (extent.size == 0 || extent.size > chunk_size || extent.offset < previous_end ||
        extent.offset > kMaxFileSize - extent.size) {
      return MakeError(EINVAL, "extent with offset={} and size={} is invalid after end={}",
                       extent.offset, extent.size, previous_end);
    }
    previous_end = extent.end();
  }
  if (fragment.GetSize() > chunk_size) {
    return MakeError(EINVAL, "fragment size={} exceeds chunk_size={}", fragment.GetSize(),
                     chunk_size);
  }
  return {};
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
