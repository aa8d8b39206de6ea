#include "client/write/group_planner.h"

#include <algorithm>

#include "base/bytes.h"

namespace stripeflow::client {

std::vector<std::vector<FragmentIndex>> PlanGroups(const std::vector<ShareShape>& shares,
                                                   std::size_t max_member_count,
                                                   std::size_t rotation) {
  const std::size_t share_count = shares.size();
  std::size_t total_count = 0;
  std::size_t row_count = 0;
  for (const ShareShape& share : shares) {
    if (share.is_counted) total_count += share.fragment_count;
    row_count = std::max(row_count, share.fragment_count);
  }
  if (row_count == 0) return {};
  total_count = std::max<std::size_t>(total_count, 1);
  const std::size_t capacity =
      DivideRoundingUp(total_count, DivideRoundingUp(total_count, max_member_count));

  std::vector<std::vector<FragmentIndex>> groups;
  GroupPacker packer(capacity);
  for (std::size_t row_index = 0; row_index < row_count; ++row_index) {
    for (std::size_t column = 0; column < share_count; ++column) {
      const std::size_t share_index = (rotation % share_count + column) % share_count;
      const ShareShape& share = shares[share_index];
      if (row_index >= share.fragment_count) continue;
      const std::size_t group_index =
          packer.AddMember(share.domain, share.domain, share.is_counted ? 1 : 0);
      if (group_index == groups.size()) groups.emplace_back();
      groups[group_index].push_back({share_index, row_index});
    }
  }
  return groups;
}

}  // namespace stripeflow::client
