#include "client/group_planner.h"

#include <algorithm>
#include <numeric>

#include "base/bytes.h"

namespace stripeflow::client {

std::vector<std::vector<FragmentIndex>> PlanGroups(const std::vector<std::size_t>& fragment_counts,
                                                   std::size_t max_member_count,
                                                   std::size_t rotation) {
  const std::size_t share_count = fragment_counts.size();
  const std::size_t total_count = std::reduce(fragment_counts.begin(), fragment_counts.end());
  if (total_count == 0) return {};
  const std::size_t capacity =
      DivideRoundingUp(total_count, DivideRoundingUp(total_count, max_member_count));
  const std::size_t row_count = std::ranges::max(fragment_counts);

  std::vector<std::vector<FragmentIndex>> groups;
  // First fit. No group before a share's entry can take another of its fragments.
  std::vector<std::size_t> next_group_indexes(share_count);
  for (std::size_t row_index = 0; row_index < row_count; ++row_index) {
    for (std::size_t column = 0; column < share_count; ++column) {
      const std::size_t share_index = (rotation % share_count + column) % share_count;
      if (row_index >= fragment_counts[share_index]) continue;
      std::size_t& group_index = next_group_indexes[share_index];
      while (group_index < groups.size() && groups[group_index].size() == capacity) ++group_index;
      if (group_index == groups.size()) groups.emplace_back();
      groups[group_index++].push_back({share_index, row_index});
    }
  }
  return groups;
}

}  // namespace stripeflow::client
